# An undelete revived an expired membership

**Found by.** A model, testing real servers after reading the code.

**How it showed.** Two servers purged a deleted account, and then discarded its membership's expiry. A third still had it, was given a longer `tombstone-lifetime`, and undeleted it. It was a member for good.

**Cause.** A purge keeps an entry's links, but the expiry was discarded.

**Fix.** The write that discards a purged member's expiry also removes its link, as of the moment when it expired. A member that is stored as text keeps its expiry.

**Test.** `MemberExpiryTest.anUndeleteFromAServerThatHadNotPurgedItBringsNoMembershipBack`.
