# A lone server asked the witness of a lost run

**Found by** the simulator's seed 20013450. A model then showed it on real servers.

**How it showed.** A site's only server was reverted several times during cuts. It then opened without a delete that it had acknowledged, and the deleted user signed in.

**Cause.** Two lost runs had left a witness list that was three versions on, and that never counted. The list in use was only two on. The roster kept the highest, so the gate asked the wrong witness.

**Fix.** A list [retires only the lists that its author had seen](../lists-that-stand.md), and the gate asks the witnesses of all that stand.

**Test.** `LostRunHistoriesTest.aListOfALostRunDoesNotHideTheOneInUse`. `BrokenCopyRulesTest` shows that it fails without the rule.
