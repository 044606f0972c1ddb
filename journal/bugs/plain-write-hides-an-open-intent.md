# A plain write hid an open intent from later conditions

**Found by** a model, by reading the code.

**How it showed.** In a unit test, two writes under `(!(title=*))` both succeeded on one entry, with another conditional write and a plain one between them. It was not tried on real servers.

**Cause.** A plain write's draft names no intents, and `Unshown` took that to mean that all were closed.

**Fix.** Only the owner's drafts close intents.

**Test.** `UnshownTest.aPlainWriteHidesNoIntentFromLaterConditions`.
