# An old password signed in with one path cut

**Found by** a model, trying to break the new rule for leases on real servers.

**How it showed.** In a site of three only the path between the writer and the reader was cut. The third server paused for 250 ms, and the reader accepted the old password in 8 of 8 tries. A random run showed the like in a site of four.

**Cause.** Each side stopped counting a server that it did not hear. The writer then needed nobody for its half of the site, while the reader relied on the third server. The two sets no longer met.

**Fix.** Servers tell each other how many they count, and each side takes the largest count. Making a stand-in hold the writer's own lease first would also be exact, but a frozen writer would then stall reads.

**Test.** `LaggingReaderHistoriesTest.aReaderThatOnlyAThirdServerHearsStillCountsAsPartOfTheSite` and `aServerThatOnlyTheOthersHearCountsAgainstTheirStandingIn`. The first asserts by itself, since the checker excuses its cut path.
