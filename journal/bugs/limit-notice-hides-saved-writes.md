# A notice of a limit hid saved writes

**Found by** a model, testing LDAP answers on real servers.

**How it showed.** A client pipelined small adds and then one over the limit. libldap gave (11) as the result of an add that was saved.

**Cause.** The notice of disconnection went out before the answers to stamped updates, and libraries give its code to every open request.

**Fix.** The notice waits for those answers.

**Test.** `NoticeTest.aRequestOverTheLimitEndsTheConnectionAfterTheUpdatesAnswer`
