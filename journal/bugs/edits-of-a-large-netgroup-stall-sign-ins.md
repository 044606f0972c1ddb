# Edits of a large netgroup stalled sign-ins

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** 150 clients each added a host to a netgroup of 100,000, and the server answered no sign-in until all were done.

**Cause.** A write was judged by its request, though an edit normalizes every stored value of its attribute. That ran on a network thread,
and again on the replica's thread if another edit had come between.

**Fix.** `WriteEffort` looks at the entry too. One over 16 KiB leaves the network thread, and one with over 2,048 values goes to the bulk
threads and is never planned on the replica's thread: it starts again instead. Edits of such an entry also take turns (`EntryTurns`).

**A first fix that fell short.** Without the turns, all 150 edits were planned against the same state, one was saved, and the others started again.
On three shared cores 96 of them got (51), and on a busy host the wasted plans still held sign-ins up for over 2 s.
With turns and no limit all 150 were saved, but the case took 65 and 78 s. Few clients wait that long, so an edit now gets (51) after 30 s in line.

**Test.** `LargeWritesTest.anEntryWithManyValuesIsCheckedOnNeitherTheCallersThreadNorTheReplicas` and `eachOfABurstOfEditsOfAnEntryWithManyValuesIsPlannedOnce`.
