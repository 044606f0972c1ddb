# A notice of busy hid saved writes

**Found by** a model, testing LDAP answers on real servers.

**How it showed.** When memory ran short, connections were ended with (51), though some of their adds were saved.

**Cause.** The same as for [the notice of a limit](limit-notice-hides-saved-writes.md).

**Fix.** A notice that cannot wait has timeLimitExceeded (3) while any update is under way, which claims nothing.

**Test.** `NoticeTest.aNoticeThatCannotWaitLeavesTheOutcomeOpen`
