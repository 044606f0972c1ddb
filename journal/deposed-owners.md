# A deposed owner's last writes

## Problem

[The owner](one-owner.md) stamps a write, and then commits it at the voters. If it is cut off in between, the client hears "unknown", and the next owner goes on without the write.
But it is an ordinary change, and takes effect at the heal. On real servers it deleted an account whose renewal the next owner had acknowledged, and freed a lock that another client held.

`OneOwner` did not see this, since it ordered only saved writes. It now asks that of any two conditional writes that are shown anywhere, one was checked against the other.
That needs no model of entries, and covers deletes and renames.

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

1. The owner checks a write, and journals an *intent*: a control record with its claim and the whole change. No store applies it. Later conditional writes are checked against the open intents too.
2. Once the voters have committed the intent, the owner journals the change itself. It checks nothing again, and answers when the change is saved.
3. After its ballot, a new owner repeats the open intents of the highest earlier claim in one record, its *succession*. It writes that even if there are none.
   That voids every other intent of a lower claim, whenever it arrives. It commits the record, and journals those changes before any of its own.

This is Paxos, with the journals as the acceptors' state. A change exists only if its intent was committed, and then every later owner has the intent, and puts it first.
No clock is needed, so an owner that stamps after a hidden pause does no harm either. `BrokenOwnerRulesTest` takes out each of the three steps, and `OneOwner` then fails.

## What had to be settled

| Question | Answer |
|---|---|
| Two owners may both journal one change | The first design had two copies, which meant two deletions and two events in the history. Instead each claim's changes have an origin of their own, a hash of the claim. They are then one change, and the vector drops the second. |
| Where open intents live | In the ledger, up to 4 MiB and one more change. A layer's head drops an intent once it has the change. |
| A busy counter | The open intents are a second tail for the write checks, so many steps share one ballot. A refusal that rests on an intent waits for it. |
| Plain writes at the owner | They do not see intents, which may be void, and their edits merge with the change as another server's would. One waits only if an intent touches a name or place that it relies on, and no longer than that intent's client. |
| An intent whose owner has died | A voter that holds one for 3 s asks for an owner. Otherwise a delete could take effect with the next conditional write, months later. |
| Forgetting removals | A roll call also waits for the intents that it has found. |

## Cost

A conditional write is journaled and sent twice, and waits for its ballot and its saving in turn, where they overlapped. Each owner adds one run to the vector.
It needs format 5. Under format 4 the owner works as before.
