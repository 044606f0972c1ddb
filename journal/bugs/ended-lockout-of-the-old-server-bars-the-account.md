# A lockout that had ended on the old server barred the account

**Found by** a model, testing the import and `follow` against a real slapd.

**How it showed.** A lockout of 5 s barred its account for 300 s more. With `pwdLockoutDuration: 0` in Ratchet, one of years ago barred it for ever. 0.4.0 does the same.

**Cause.** The import left an ended lockout's start in place, and wrote a running one's end as its start. Ratchet then added its own duration to either.

**Fix.** The import and `follow` store the end in `ratchetLockoutEnd`, as Ratchet does for its own lockouts. Dropping an ended lockout was the other option, but an import keeps every value that it can. At first `follow` wrote the attribute during an upgrade too. 0.4.0 passed it to an OpenLDAP consumer, which stopped, as a model found when it tried to break the fix. It now waits for format 3.

**Test.** `OldRestrictionsTest.aLockoutKeepsTheEndThatItHad`.
