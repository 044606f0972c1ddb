# Renaming a unit with many text members ended the server

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** With 400,000 imported members who had left, renaming their unit ran a 512 MB heap out of memory.

**Cause.** The rename gathered every such value for one change.

**Fix.** At format 3 text is [read through a record of who held each name](../bound-names.md), and no rename or delete converts or ends it.

**Test.** `NamedValuesTest.aRenameOrADeleteEditsNoOtherEntry`.
