# A rename let an old removal end another member

**Found by** a model, trying to break the fix for [waiting values](../waiting-values.md) on real servers. That fix had brought the bug in.

**How it showed.** A group waited for `uid=dan,ou=new`, and had once lost `uid=dan,ou=old`. The old unit was renamed to the new name, and dan was moved in. He was no member, on one server with no fault.

**Cause.** A form kept only the last rename on its way to its entry. The move was on both ways, so the two looked as if they had always been one value.

**Fix.** A form keeps all the moves on its way, and a removal is judged by those that the two do not share.

**Test.** `WaitingValuesTest.twoValuesThatOneRenameBroughtTogetherStayTwoThroughTheNext`
