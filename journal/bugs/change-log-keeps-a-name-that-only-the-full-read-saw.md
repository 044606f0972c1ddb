# The change log kept a name that only the full read saw

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A consumer read a group between two renames of a member, or in a site that had not heard of a rename. That name stayed in its copy, and whoever took it next was a member there.

**Cause.** The log corrected a copy that only its own records had built. The consumer in the model read everything exactly at its number, so it never saw another name.

**Fix.** A record takes out [every name that a full read can have seen](../a-full-read-is-later-than-its-number.md). The model begins consumers at any step, on any server.

**Test.** `ChangeLogValuesTest.aNameThatOnlyTheFullReadSawIsTakenOut`, and `DirectoryModelTest`.
