# A late rewrite of old members brought back a removed one

**Found by** a model, reading the writes that servers make by themselves.

**How it showed.** It was not tried on real servers. Every server turns `member;lang-de` into members, and hands the imported members of a dynamic group to its rules. One that was cut off did so after a client had removed such a member elsewhere.

**Cause.** The rewrite had the version of the moment when it was made.

**Fix.** It gets the least version that beats what it overwrites.

**Test.** `MeaningsTest.aServerThatDoesSoLateBringsBackNoRemovedMember` and `FrozenMembersTest`.
