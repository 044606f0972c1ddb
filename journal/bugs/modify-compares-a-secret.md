# A failing modify compared a secret

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** A subtree administrator deleted a guessed PIN in a modify that had to fail anyway. A wrong guess got 16 and the right one 65, and no lockout counted them.

**Cause.** Every secret was exempt from the rule that a hidden attribute can only be replaced, though only `userPassword` counts guesses.

**Fix.** Only `userPassword` is exempt, and not for a hash that could be a guess at the stored one.

**Test.** `WriteEffectsTest.aWriteDoesNotCompareASecret`
