# The change log began again for a purged leaver

**Found by.** A model, testing real servers after reading the code.

**How it showed.** With a short `tombstone-lifetime`, a consumer that came back after a purge got 4096, though the history had all its changes.

**Cause.** A record needs the UUID and name in the tombstone, and nothing numbered the changes while nobody read.

**Fix.** If tombstones go before the history does, the keepers number a log that has begun eight times in each lifetime. Holding the purge back would keep hashes on disk for longer than promised. Putting the UUID into each event would need a new format and more room.

**Test.** `ChangeLogTest.aLogThatHasBegunIsNumberedBeforeAPurge`.
