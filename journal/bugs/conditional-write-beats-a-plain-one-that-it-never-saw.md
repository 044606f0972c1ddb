# A conditional write beat a plain one that it never saw

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A site that was cut off reset a password. The other side changed it on the condition that it was still the old one, and that change stood after the heal.

**Cause.** Members, DN values, classes, keys, secrets and account state took the clock's version even in a conditional write.

**Fix.** They take [the least version that beats what the owner has seen](../least-versions.md).

**Test.** `ConditionalEditsTest`.
