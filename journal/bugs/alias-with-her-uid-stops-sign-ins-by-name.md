# An alias stopped sign-ins by name

**Found by** a model, testing real servers after reading the code.

**How it showed.** With an alias `uid=ann` in the directory, all of Ann's names but her DN got invalidCredentials (49).

**Cause.** The lookup counted every entry but a group.

**Fix.** The [one lookup](../which-account-a-name-means.md) counts accounts first, and no plain alias.

**Test.** `SaslTest.anEntryThatIsNoAccountTakesNoNameAway`
