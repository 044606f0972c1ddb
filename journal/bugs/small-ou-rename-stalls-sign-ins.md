# Renaming a small unit stalled sign-ins

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** With 400,000 text members anywhere, renaming a unit of one entry held up a network thread for seconds.

**Cause.** The rename read every text member in the directory.

**Fix.** At format 3 text is [read through a record of who held each name](../bound-names.md), and no rename or delete converts or ends it.

**Test.** `NamedValuesTest.aRenameOrADeleteEditsNoOtherEntry`.
