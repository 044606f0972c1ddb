# `drain` called a revert safe that left a site closed

**Found by** a model, trying to break [the absent mate](../absent-mate.md) on real servers.

**How it showed.** In a site of two, one server died. Seconds later `drain` said that its mate was safe to revert. Reverted, that one waited for the dead server until it was removed.

**Cause.** The check looked at copies and at the WAN, and not at whether the witnesses answer. That gap was 3 s wide, and keeping an absent mate on the list made it a minute.

**Fix.** A server is not safe while one of its witnesses neither answers the command nor has a link to it. The command waits for that within its `--wait`. A revert with no check in that minute still waits for the mate: that is the price of the absent mate, and a known issue.

**Test.** `SiteTest.aServerIsNotSafeToRevertWhileItsDeadMateIsItsWitness`.
