# An undo disabled an enabled account

**Found by:** a model, testing real servers after reading the code.

**How it showed:** an account was imported with `userAccountControl` 514 and later enabled. The undo of a change of another flag disabled it.

**Cause:** the history has the stored 514, which counts as a disable when it is written anew.

**Fix:** the flag goes back only if the author also wrote the account's disabled state, and nobody has since.

**Test:** `BarUndoTest.aDisableThatWasLiftedBeforeTheJobStaysLifted`.
