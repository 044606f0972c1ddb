# An unreadable sector was never repaired

**Found by.** A model, in testing damaged disks on unchanged 0.4.0 servers.

**How it showed.** A page of a table gave EIO on btrfs. The server went on serving, no scrub or backup finished, and each start ended the process.

**Cause.** Every I/O error of RocksDB counted as a fault of the environment, and one failed check ended the scrub's whole pass.

**Fix.** A file that opens and then does not read is damaged, at a start, a read or a compaction. The scrub goes on to the next file. A repair now
reads a journal's segment around a bad page, where it used to give up all of it, and an unreadable `cluster` file counts as garbled.

**Test.** `StoreDamageTest.aTableThatOpensAndDoesNotReadIsDamaged`. Reading around a page has no test in the project, as it needs a device that fails.
