# A losing reset kept working on wifi

**Found by.** A model, testing real servers after reading the code.

**How it showed.** Two sites reset one password during a cut, and only the earlier reset made an NT hash. That hash stayed.

**Cause.** A reset wrote a key only if its server saw that the account had or should have one.

**Fix.** Every reset writes every key, if only to remove it: see [keys and codes](../keys-and-codes-follow-their-source.md).

**Test.** `ServiceKeysTest.aResetThatMakesNoHashRemovesThatOfALosingReset`.
