# A restored site opens because a cut-off site serves

**Found by** a tester, on real servers.

During a cut, one site saved a delete, and its disks were then put back. The archive had the delete, but let them open, and the deleted user signed in.

**Cause.** Any serving server counted as holding everything. A scripted history even expected that. And a write that any other server held was excused, whether or not the waiting one could reach it.

**Fix.** Serving excuses nothing, and each server [must have what it has held before](../archive-as-witness.md).

**Test.** `ArchiveTest.aServerThatServesWithoutAWriteDoesNotSpeakForOneThatLostIt` and the two before it. `ArchiveHistoriesTest` has both shapes, and `BrokenArchiveRulesTest` takes the rule out.
