# A restarted server that misses two of six stays busy

**Found by** a model, tracing why an older script often stopped in its set-up.

**How it shows.** A server reaches four of its site's six, itself included, and serves. After a plain restart it passes its gate, and then says busy (51) until the links are back. That happened in 2 of 3 runs, and in 1 of 2 on 0.6.0. It came at the first restart or not at all in eight.

**Cause.** Not traced. Our first guess was that its mates drop it from the members while it is away. But a stop of ten seconds did not show the bug in three runs, and one of two seconds does.

**Open.** No fix was tried.

**Test.** `known-issues/leases/restarted-server-that-misses-two-of-six-stays-busy.py`, expected to fail.
