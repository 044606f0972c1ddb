# A late answer puts a later write into a restore

**Found by** a tester, on real servers.

During a cut, the archive's line to one site stalled for two seconds at a time. Most exports to the time of a delete in the other site had that delete.

**Cause.** A piece took the time of the last answer to arrive. A restore copied every piece up to the last one from before the moment, and did not look at their dates. The mock cluster had never delayed an answer.

**Fix.** Every write is [judged by its own date](../a-moment-from-its-changes.md). The archive's time goes back only for an answer that is earlier than what it knew when it asked.

**Test.** `MomentsTest.aLateAnswerMovesNoMoment`, `aSourceWithASlowClockPutsNoWriteBeforeItsOwnDate` and `RandomMomentsTest`.
