# A person whose uid is admin cannot act as herself

**Found by** a model that read the manual and the code, and showed it on real servers.

Her password was tried as a guess at that of `cn=admin`, while the audit log named her.

**Cause.** The sign-in took the word for `cn=admin` before it looked for an account. The line's actor was found without that rule.

**Fix.** One function finds the account for both, and falls back on `cn=admin` only if nobody has the name.

**Test.** `SignInNamesTest.adminIsTheAdministratorUnlessAnAccountHasThatName`.
