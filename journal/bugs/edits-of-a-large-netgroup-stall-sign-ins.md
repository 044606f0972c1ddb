# Edits of a large netgroup stalled sign-ins

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** 150 clients each added a host to a netgroup of 100,000, and the server answered no sign-in until all were done.

**Cause.** A write was judged by its request, though an edit normalizes every stored value of its attribute. That ran on a network thread,
and again on the replica's thread if another edit had come between.

**Fix.** `WriteEffort` looks at the entry too. One over 16 KiB leaves the network thread, and one with over 2,048 values goes to the bulk
threads and is never planned on the replica's thread: it starts again instead. The cost is that edits of such an entry no longer overlap,
and some of a burst get (51).

**Test.** `LargeWritesTest.anEntryWithManyValuesIsCheckedOnNeitherTheCallersThreadNorTheReplicas`.
