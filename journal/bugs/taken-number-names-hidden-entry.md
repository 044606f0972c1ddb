# A taken number named a hidden entry

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** An add with a hidden account's `uidNumber` was refused with that account's DN, so counting upwards listed the hidden accounts.

**Cause.** The message named the holder without asking whether the caller may see it.

**Fix.** The message names no entry.

**Test.** `WriteEffectsTest.aTakenNumberDoesNotNameItsHiddenHolder`
