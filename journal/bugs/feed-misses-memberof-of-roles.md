# The feed missed roles in memberOf

**Found by.** A model, testing unchanged 0.4.0 servers with real clients.

**How it showed.** A copy of `memberOf` still showed a role that had been taken away.

**Cause.** Changed groups were looked for only under the base.

**Fix.** The entries under `cn=config` are looked at too.

**Test.** `FeedTest.memberOfShowsRoles`.
