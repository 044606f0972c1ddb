# A write has one date, wherever it waits

This extends "A wait without a stall" in [late writes](late-writes.md).

## Problem

A write that has waited 120 ms is refused if it would overwrite a newer one. But its age began again at each queue: behind its connection's earlier requests, at a read-only server, on the way to the owner and at the owner.
The console's edits had no age at all.

## The rule

A write's date is the moment at which the first server could have read its first byte. A connection that has stopped reading looks at its socket every 20 ms, so that what lies there has a date too.
At first it was woken for that, which counted as progress, so a client that never read was never dropped. `ClientMemoryTest` showed it in some runs.
The date goes to the owner in the cluster's time. A read-only server gives it by its source's monotonic clock, whose distance it now narrows with each poll, so that one slow answer does not make later writes seem old.

A conditional write is exempt only in the attributes whose values it tests. `(uid=ann)` says nothing of a password, and neither does `(userPassword=*)`.

## Which changes are newer?

This was the hard part. Once a pipeline's wait counts, its own earlier writes have stamps from long after the next one's date. So have the writes that were ahead of it in the owner's queue.
All options but the last were weighed on paper.

| Option | Finding |
|---|---|
| Take a change's version for its date | Our first guess. But each write of a value adds one to the version, so the 122nd write of one attribute in a pipeline finds the one before it newer. A conditional write keeps an old version, and would never seem newer. |
| Judge stamps' times by the write's start, and versions by its arrival | It misses a conditional write that comes between the two. |
| Send the connection's highest version along | 2,000 edits of a title would excuse another client's reset of the password. |
| Send all the connection's recent stamps along | Exact for one connection, at up to 512 stamps a request. Two clients in the owner's queue would still refuse each other. |
| **A change says how long it waited** | Built. It does so if its version or time is over 60 ms past its date. Each server remembers the last 65,536 such changes. One that it has forgotten, or got in layers, counts by its stamp, which can only cost a refusal. |

Deep pipelines now count as late with no fault, so the rule had to become exact in one more way: an edit of one value is overtaken only by a change of that value, or by a replace.

## Cost

None of it was timed.

- A late change has a few more bytes, and every server reads them as it journals the change. The table takes a few megabytes when full.
- With no fault, a write deep in a pipeline gets unavailable (52) if another client has written the same value since. So does an increment that also replaces such a value.
- Format 5 has the wait in a change's provenance, the date in a request to the owner, the message `Withdraw`, and more fields and a call on a read-only server's link. Until the cluster has it, waits in a pipeline, at a read-only server and for the owner are not counted. At first some were, and writes refused each other [at the owner](bugs/half-upgraded-owner-refuses-writes-for-those-ahead-in-its-queue.md) and [at a read-only server](bugs/half-upgraded-read-only-server-refuses-a-clients-own-pipeline.md).
- A read-only server whose source still runs 0.6.0 refuses an assertion on `uSNChanged` with unavailable (52).

## What is left

What the client's kernel still holds has no date. Under TLS, input in the socket may be dated a little early, since its size is known only encrypted.
The news that a client has left takes a trip, and the write may be made meanwhile. It then still loses to every newer one.
