# A server that wakes from a pause stands still, and as the root stops its site's writes

**Found by.** A model, in a site of 23 on separate machines. It followed 3 of 19 pauses of 10 s.

**How it showed.** The server applied nothing for 12 to 28 s, and closed its port. Once it was the site's root, and 1,014 writes failed in 8 s.

**Causes.**

1. It timed what its witnesses owed it by its uptime, so it blamed them for its own pause and replaced both.
2. With no witness on both lists, nothing is confirmed until the new list counts. That needs the whole backlog pulled, but a server that gets nothing confirmed let in one message in 50 to 150 ms.
3. Its mates go back to an older parent once both hold the same, or after three comparisons without progress. The second rule is for a gap in the tree. It also fitted a root whose journal stood still because its store was behind, so the whole site then went at that store's pace.

**Fix.**

1. Every timer that judges a peer runs on `AwakeClock`: a witness's debt, being in reach, a stream that stands still, a dial, a greeting, a bulk slot, the spare and off-tree pulls, the wait for an offer or for mates at a mount, the polls of lists, a silent voter and a silent clone. A link that was silent for 6 s is still closed by the uptime, since its other end has closed it too.
2. While nothing can be confirmed before a list counts, the backlog comes in at full speed. That matters when both witnesses have really died.
3. A server does not answer a comparison while its store has a whole tail of confirmed changes to apply.

For the third we also weighed a new cause in `Fitness`, from the wake-up until the server is current. It would have closed the port of any server that needs 2 s to catch up, and left a site that was paused as a whole with no parent.

**Cost.** A server whose witnesses died during its pause waits its usual 3 s for them after it wakes.

**Why the simulator missed it.** Its seeds write too little for a backlog, and its one test of a pause under load only asked whether the port closed.

**Tests.** `PausedServerTest`. With a store that is as quick as the writes, the longest write of the others after a root woke was 4.0 to 4.9 s, and is under 0.5.
