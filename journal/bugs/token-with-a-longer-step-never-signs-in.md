# A token with a longer step never signed in

**Found by.** A model, testing real servers after reading the code.

**How it showed.** After a token of 30 s was replaced by one of 60 s, every code got 49.

**Cause.** The old token's step numbers were twice as large, so every new code looked spent.

**Fix.** Uses belong to the token, and a step of another period does not count: see [keys and codes](../keys-and-codes-follow-their-source.md).

**Test.** `StrongSignInTest.usesUnderAShorterPeriodNeitherSpendNorPushOutThoseOfALongerOne`.
