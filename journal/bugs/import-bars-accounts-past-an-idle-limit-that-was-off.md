# An import bars accounts past an idle limit that was off

**Found by** a model that reviewed the known issues.

**How it showed.** Accounts with an old `pwdChangedTime` were locked under a policy with `pwdMaxIdle`, whether or not OpenLDAP enforced it.

**Cause.** OpenLDAP enforces the limit only with `lastbind`, which no export states.

**Fix.** It counts only if some entry has `pwdLastSuccess`.

**Test.** `CarriedOverTest.openLdapsIdleLimitBarsOnlyIfItRecordedSignIns`.
