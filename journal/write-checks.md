# Checking writes without stalling the sequencer

## The problem
One thread gives every write its USN, and a write must be checked against the shown entries plus the
journal's unapplied tail. At 30,000 writes/s that thread has 33 µs a write for everything, replication
included. A look-up that reaches the disk takes about 330 µs (the starting measurements), and a change
stays in the tail for an fsync on two servers, so a hot group always has edits there.

## Options
1. **Wait whenever the entry has a change in the tail.** A few lines, but a hot key then gets one write
   per round trip: about 1,000/s at best. Ruled out by that arithmetic, not built.
2. **A full overlay**: a second implementation of the directory's reads (names, children, conflicts,
   orphans) that merges in the tail, with every check run on the sequencer. It repeats the hardest logic of
   the store, and leaves the reads on the one thread that must not block. Not built.
3. **Check optimistically elsewhere, validate on the sequencer** (chosen). The network thread notes the
   applied USN, resolves names, checks rights and schema, and builds the edits. It records the keys that
   it relied on: an entry's place, a name, "gained a child", a POSIX number. The sequencer looks those keys
   up in a map of recent changes. There are three outcomes:
   - nothing was touched: stamp and encode;
   - the target's attributes or members were edited: lay the edits over it and check again, at once.
     The first pass remembered each member look-up, and the folded entry is kept between writes, so the
     second pass reads nothing and does not grow with the number in flight;
   - a name or a place changed: start again once that change is shown. These are real races (two adds of
     one name), where the answer has to wait for that moment anyway.

## What took thought
- **The tail is longer than the unapplied tail.** A change can be applied between the first pass and the
  sequencer's look. So each attempt registers before it reads, and the tail is trimmed only below the oldest.
- **The overlay must not care what the store already holds**, since apply runs concurrently. Stamps make it
  idempotent, and also get a replicated *loser* in the tail right.
- **Versions are per attribute and per value.** One maximum for the entry is simpler, but a group edited
  30,000 times a second would run 29 s ahead of the clock each second, and then beat later edits from elsewhere.
- **An ancestor's rename is no conflict** for a modify or an add. The request was in flight at the same time,
  so it can be ordered first. Only a move depends on all of its new ancestors, because of cycles.
- **Replicated changes are decoded only when a check needs them**, so a server that takes no writes pays for a queue.
- **A tree delete goes in steps of 4,096 entries**, leaves first, so that no change stalls 320 replicas. It is
  not atomic, as in Active Directory. A failure after the first step answers 11, because 51 to 53 promise that nothing was written.
