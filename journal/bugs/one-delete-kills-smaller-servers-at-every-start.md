# One delete killed the smaller servers at every start

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** The owner of 800,000 devices was deleted. Servers with 512 MB of heap ran out as they applied that, again and again.

**Cause.** The delete edited every device in one change.

**Fix.** At format 3 [values are bound to their entries](../bound-names.md), and a rename or a delete edits none.

**Test.** `NamedValuesTest.aRenameOrADeleteEditsNoOtherEntry`.
