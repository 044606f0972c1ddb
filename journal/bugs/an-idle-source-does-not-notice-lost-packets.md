# A source with no writes does not notice that it loses packets

**Found by.** A model, when another fix moved the simulator's chances and `SickHoldersTest.aRevertedServerLeavesASickSource` failed.

**How it showed.** A reverted server stayed with a source that lost 30% of its packets, and needed over 20 s for 3 MB. The test had passed only because that source once fell silent for 1.5 s.

**Cause.** A server times its links only while it is needed, and supplying layers did not count.

**Fix.** It counts. The source then says that it holds up files, and its borrower leaves it.

**Test.** The same one.
