# Deleting the owner of many devices stalled sign-ins

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** Sign-ins waited for seconds while the owner of 400,000 devices was deleted.

**Cause.** The delete read and edited every device on a network thread.

**Fix.** At format 3 [values are bound to their entries](../bound-names.md), and a rename or a delete edits none.

**Test.** `NamedValuesTest.aRenameOrADeleteEditsNoOtherEntry`.
