# One server makes all conditional writes

## Problem

Each server checked an assertion, an increment or a delete-and-add against its own entries. With no fault at all, two clients on two servers of one site got
the same number from a counter in 26 to 81 of 200 tries, and saved increments were lost.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A counter that merges | Its total is right, but two clients still read one number back. It does nothing for compare-and-set. |
| An owner for each entry | It needs a hand-over for each entry, for a load that is tiny. |
| An owner under a lease, whose successor pulls from the old owner's witnesses and remote witnesses | The first plan. Any one of those may hold the only other copy, so a second dead server blocks the election. A site that saves alone has no copy outside it at all. It would also tie the owner to every change in how a site saves. |
| No lease: commit each write at the voters, and let a deposed owner find out then | No two writes would both succeed. But a deposed owner would stamp writes *later* than its successor's. They arrive at the heal, win by their stamps, and set the counter back. |
| **A lease, and each write committed at the voters** | Chosen. |

## The rule

A claim is a control record, and the highest stamp wins. Everything else is the poll that ID pools use: a voter answers once it shows the asker's journal, and the answer
brings all that the voter held. Voters keep no state of their own and have no new message.

1. A claim needs a ballot of the voters.
2. The owner polls the voters. If a majority answers and no higher claim has come to light, then no higher claim had passed when the poll began. That gives it a lease of 2 s from then.
3. It stamps only under the lease. It acknowledges a write only when that is saved, and such a poll has covered it.
4. A new owner waits 2.2 s after its ballot, unless the claim below its own is resigned, or there is none.

The majority of a write's poll and that of a higher claim's ballot share a voter. If that voter had the claim first, the old owner learns of it and answers "unknown".
If it had the write first, the ballot brings the write to the new owner. So any two *saved* writes are ordered, whatever the clocks do. The lease only keeps
a deposed owner from stamping, and that alone needs clocks that tick at about one rate.

A resignation names its claim. Our first sketch made it a claim of its own, for nobody. A rival claim of the same version could then sort below it, pass, and act, while
the next owner saw a resignation below itself and did not wait.

## Nothing happens until it is needed

There is no owner until the first conditional write, and an owner stops polling 10 s after the last. A cluster that makes none sends nothing new.

A server asks the holder of the standing claim whether it is ready, and then the voters in turn. A voter asks the holder itself before it claims, so one server with a broken line deposes nobody.
It also polls the voters first, or a claim that was written beyond a cut would depose a working owner at the heal. On real servers a heal still changed the owner, since a voter's links return one by one. So it now
waits for one more round of dials after that poll. A request leaves only for a server that has just said it is ready. So most
writes that meet a dead owner wait or get a plain refusal, and not an unknown outcome.

The core carries a request as bytes and knows nothing of LDAP. The front end sends the client's own message, its caller and a session token, and gets back a whole reply and a token.

## Which writes

A delete-and-add of any value is a compare-and-set in LDAP. But tools edit mail addresses, members and passwords that way, and those must work in a site that is cut off. So only integers go to
the owner, and text that steps up by 1. An assertion on `uSNChanged` or on a group's `modifyTimestamp` stays local, because the owner's value differs and it would always fail.

## Seen

Six real servers in two sites, with a compare-and-set client on each, took 2,656 numbers through these faults of the owner and repeated none. It was one run, on a busy host.

| Fault | Longest time without a success |
|---|---|
| None, a stop or a drain | 0.1 to 0.2 s |
| Killed, or cut off from all | 3.5 to 3.6 s |
| Frozen | 5.1 s |
| Its site, with two of five voters, cut off | 7.3 s |

In the simulator, a write from another site than the owner's took 0.4 to 0.5 s at a round trip of 140 ms, and 2.3 s at 640 ms.

Two later changes elsewhere each broke the owner. A write that is saved alone got an outcome of its own, and passed the wait for the voters; the checker found that.
And an owner on the small side of a split site still reached the voters, and kept an office in which it could acknowledge nothing. It now counts as unable.

## Cost

- A conditional write takes a trip to the owner and a poll of the voters. Voters outside the owner's site may get the changes that are in flight twice.
- It fails without most voters, so in a site that is cut off, and for a few seconds after the owner's death.
- An unknown write of a dead owner may still appear. It was stamped before its successor's writes, so it loses unless their clocks differ by more than the gap between the two.
  If the counter's attribute has no single-value rule and is edited by delete-and-add, a chain of such writes can leave a second value beside the successor's.
- A pause that the owner's uptime hides can let it stamp under a lease that is over. That write is never acknowledged.
- The owner is the first voter in reach, wherever the clients are.
- A voter that is reverted under the same token forgets the claim that it voted for, and can then renew the old owner's lease across a cut. A random seed showed it.
  Asking for vouched voters would close that. It was not built: with one of three voters down, a plain restart of another would stop all conditional writes.

## Later: a voter that is reverted unseen

The last limit above is closed, at the price that it names. [Plain writes and second values](ordering-plain-writes.md) have their own entry.

| Option | Finding |
|---|---|
| Count a restarted voter if the other of three is down | No rule can. "A restarted, B is down" and "A and B committed a write, A was reverted, B is cut off" leave the same bytes on A and C. |
| Commit at every voter that is up, and record who is down | Not built. It moves the wait from A's restart to B's return, and is a second way to change the voters. |
| Count only vouched voters, the owner itself included | Needed, and not enough. A voter answers, is reverted, and is vouched for by a second voter that answers the owner only afterwards. |
| **That, and ask twice before a write is acknowledged** | Built. A lease still takes one round: it needs the voters to remember nothing. |

With one of three voters down, a restart of another stops conditional writes until the first is back or removed. With five it takes two down. Each write takes one more round trip to the voters.

## Why a restart still stops conditional writes while one of three voters is down

We looked for another way to vouch for the restarted voter B while C is down: its witnesses hold all that it has shown. But B and C alone can make a witness list count, with C as the witness.
If B is then put back under the same token, every living disk is as it would be had B only restarted, and C may have acknowledged a conditional write. So no rule can tell, and `ratchet remove` stays the way out.
