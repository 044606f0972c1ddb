# An owner who was saved under her next name was removed

**Found by.** A model, reading and testing the newest changes on real servers.

**How it showed.** A script added an owner's new name, removed her old one, and renamed her. Within a minute the servers removed the new name.

**Cause.** The unreleased repair took any older value with her present name for the one that had been removed.

**Fix.** At format 3 [values are bound to their entries](../bound-names.md), and a rename or a delete edits none. The repair is deleted.

**Test.** `NamedValuesTest.anOwnerMayBeGivenHerNextNameBeforeSheIsRenamed` keeps the result. It cannot run the deleted repair, so only the original script was seen to fail with `LateReferences`.
