# Deleting a token let the password in alone

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A subtree administrator deleted the entry of an administrator's counter-based token. The password alone then signed in.

**Cause.** A value that names a deleted entry is not shown, and the check read the shown values.

**Fix.** Such a value now shows below `cn=deleted`, as a rule's scope does, so every reader of the account sees it.

**Test.** `BarTableTest.itClosesEveryWayButThese`.
