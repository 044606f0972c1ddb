# A secret could name an entry

**Found by** a model, in black-box testing of real servers.

**How it showed.** An attribute that was defined with `SUP userPassword` was taken as an RDN, so every reader saw its value in the DN.

**Cause.** `RdnRules` knows only `userPassword`, since the list of secrets belongs to the layer above.

**Fix.** `WriteAccess` refuses every secret in a new name, with 64. A copy, as by `recover`, keeps its name, and an entry that has such a name can still be moved or renamed.

**Test.** `WriteEffectsTest.noSecretNamesAnEntryUnlessACopyBringsIt`.
