# A person whose uid is admin cannot act as herself

**Found by** a model that read the manual and the code, and showed it on real servers.

Her password was tried as a guess at that of `cn=admin`, while the audit log named her.

**Cause.** The sign-in took the word for `cn=admin` before it looked for an account. The line's actor was found without that rule.

**Fix.** One function finds the account for both. `admin` is always `cn=admin`, and she signs in as `u:admin`.

A first fix gave the name to any account that had it. A tester showed that a subtree's administrator could then add `uid=admin`, and so stop every script that uses `--as admin`.

**Test.** `SignInNamesTest.adminIsTheAdministratorThoughAnAccountHasThatName`.
