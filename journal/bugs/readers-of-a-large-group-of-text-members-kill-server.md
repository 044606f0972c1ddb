# Readers of a large group whose members name no entry ended the server

**Found by** a model, loading a server that had the least heap, 512 MB, with large data.

**How it showed.** Sixteen clients read a group with 400,000 such members at once, on 8 cores, and the server ran out of memory in two of three tries. 0.4.0 survived.

**Cause.** Each reader builds its own list of such values, outside the clients' budget. Two texts can come to show one name, so it also kept a set of all the names, which took twice the memory of the values.

**Fix.** The first try replaced the set by eight bytes of hash for each name, and compared only the names whose hashes repeat. That stays, but the server still died: eight plain lists are too much. So a list that passes 20,000 values now waits for a turn, and there is one turn for each 512 MB of heap.

Charging the lists to the clients' budget would have covered searches only, and not the feed, filters or the console.

**Cost.** Readers of such groups wait for each other. One whose group keeps changing reads it while writes wait, and they then wait for its turn too.

**Test.** `SmallHeapTest`, with `READ_OF_NAMED_MEMBERS`.
