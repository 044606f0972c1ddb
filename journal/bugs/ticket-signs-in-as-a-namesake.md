# A ticket signed in as a namesake

**Found by** a model, testing real servers after reading the code.

**How it showed.** One account had the `sAMAccountName` ann, and another the `uid`. The first one's ticket signed in as the second, who was an administrator.

**Cause.** The lookup gave the same answer for none and for several. So it went on to `userPrincipalName`, which only the second had.

**Fix.** In the [one lookup](../which-account-a-name-means.md), only a name that nobody has gives way to the next.

**Test.** `SaslTest.aPrincipalThatTwoAccountsHaveIsNotLookedUpInAnotherAttribute`
