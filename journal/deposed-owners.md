# A deposed owner's last writes: a design

Only the checker is built. The rest is on paper, and has not been proved.

## Problem

[The owner](one-owner.md) stamps a write, and then commits it at the voters. If it is cut off in between, the client hears "unknown", and the next owner goes on without the write.
But it is an ordinary change, and takes effect at the heal. On real servers it deleted an account whose renewal the next owner had acknowledged, and freed a lock that another client held.

`OneOwner` did not see this, since it orders only saved writes. `OneOrder` asks that of any two conditional writes that are shown anywhere, one was checked against the other.
That needs no model of entries, and covers deletes and renames. It fails on the first history that cuts an owner off with a write under way, which `OwnerHistoriesTest` keeps as an expected failure.

## Options

| Option | Finding |
|---|---|
| Poll the voters afresh before each stamp | It narrows the window, and closes nothing. |
| Make the lock's two writes take the same version | It mends one shape. Two writes of the old owner still beat one of its successor's. |
| Put the claim in the stamp, so that a higher claim wins | A delete beats every edit. And a write of one attribute under a condition on another meets no rival stamp at all. |
| A fence on the entry, which cancels deletes of lower claims | Servers that applied the delete first must bring back its name, memberships and references. It still misses conditions on other attributes, and unique values. |
| Drop the write on arrival, if the successor has closed its claim | The old owner's site may have shown it, and keeps no old values. The servers would differ for good. |
| Apply it nowhere until its fate is known | A journal is applied in order, so a site that is cut off with the owner would save nothing. |
| The successor writes the old values back | Readers see the wrong ones first, and there may be no owner at the heal. |
| **Commit an intent, and only then write the change** | Chosen. Nothing is ever undone. |

## The design

1. The owner checks a write, and journals an *intent*: its claim, a number, and the change's version, time and operations. No store applies an intent. Later conditional writes are checked against the open intents too.
2. Once the voters have committed the intent, the owner journals the change itself, which closes the intent. It needs no lease for that, and checks nothing again. It answers when the change is saved.
3. After its ballot, a new owner takes the open intents of the highest claim that has written anything, and repeats them under its own, in one record. It writes that record even if there are none.
   That voids every other intent of a lower claim, whenever it arrives. It commits the record, and writes those changes before any of its own.

This is Paxos, with the journals as the acceptors' state. A change exists only if its intent was committed, and then every later owner has the intent, and puts it first.
No clock is needed, so an owner that stamps after a hidden pause does no harm either.

Two owners may both write one change. Both copies have the intent's version and time, so whatever beats one beats the other.

It would also mend a second fault. A conditional write of a DN value, a secret or a member takes the clock's version, and so beats a plain write that it never saw.
The version that it read, plus one, was rejected because a deposed owner's longer chain would win. With intents there is only one chain.

## What must be settled first

- **Where open intents live.** They must outlast trimming, and travel in layers, seeds and backups. The ledger does all that, but was not made for records of 32 MiB, or for one a write.
- **The write checks' tail** drops a change once its USN is applied. An intent must stay until it is closed, or a busy counter gets one write for each ballot.
- **A delete's two copies** are two deletions. An undelete between them must cancel both, so both need the intent's stamp.
- **The history** must show one write.

## Expected cost

A conditional write is journaled twice, and waits for its ballot and its saving in turn, where they now overlap. It needs a new format.
