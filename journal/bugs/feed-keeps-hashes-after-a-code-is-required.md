# A feed kept hashes after a policy asked for codes

**Found by.** A model, testing real servers after reading the code.

**How it showed.** `ratchetNeedsCode` was turned on, and a password reader's copy kept the hashes. After the reverse change it lacked them.

**Cause.** The cookie covered roles and read rules, and no policy.

**Fix.** It now covers the settings on codes, expiry and idle time, and a change to a group under such a policy sends the whole result.

**Test.** `FeedTest.aPolicyThatAsksForCodesTakesHashesFromTheCopyAndGivesThemBack`.
