# Feed consumers and conflicts ended the server

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** After a heal left 20,000 name conflicts, 150 consumers of the change feed ran a 320 MB heap out of memory.

**Cause.** Each consumer kept a map from entryUUID to parsed DN of every conflict in the directory, and was charged nothing for it.

**Fix.** `DisplacedNames` keeps 24 bytes for each conflict, and the consumer is charged for them. One table shared by all would be smaller,
but consumers that stall would each keep an older one at nobody's charge.

**Test.** `FeedMemoryTest`.
