# Readers of a large group whose members name no entry ended the server

**Found by** a model, loading a server that had the least heap, 512 MB, with large data.

**How it showed.** Sixteen clients read a group with 400,000 such members at once, on 8 cores, and the server ran out of memory in two of three tries. 0.4.0 survived.

**Cause.** Two texts can come to show one name, so each reader kept a set of all the names, which took twice the memory of the values.

**Fix.** A reader keeps eight bytes of hash for each name, and compares only the names whose hashes repeat. Letting such readers take turns was rejected: one of them may hold up the writer while it waits, and another may be waiting for the writer.

The list is still built for each reader, outside the clients' budget, as in 0.4.0. Many cores with a small heap can still be too much.

**Test.** `SmallHeapTest`, with `READ_OF_NAMED_MEMBERS`.
