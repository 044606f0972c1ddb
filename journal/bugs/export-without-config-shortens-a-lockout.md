# An export without the configuration shortened a lockout

**Found by** a model, as a suspicion that another model then reproduced on real servers.

**How it showed.** The policy locked for an hour, and an administrator wrote a `pwdAccountLockedTime` of 10 minutes ago. After `export --no-config` and an import, the account signed in.

**Cause.** Such a lockout has no stored end, and lasts as the policy says. `--no-config` leaves the policy out, so the default of 5 minutes applies.

**Fix.** Every lockout gets its end when it is written, and an export gives an older one the end that the policy says. The feed does not, since a policy's change sends no entry again.

**Test.** `LockoutTest.aLockoutThatIsWrittenByHandGetsItsEnd`, `ExportedLockoutTest`.
