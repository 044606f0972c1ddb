# A rename after an undone rename dropped an owner

**Found by.** A model, reading and testing the newest changes on real servers.

**How it showed.** One owner was renamed and renamed back, and another then took that name. The servers removed the second.

**Cause.** The unreleased repair knew a value only by a hash and a version, and took the second owner's for the first's.

**Fix.** At format 3 [values are bound to their entries](../bound-names.md), and a rename or a delete edits none. The repair is deleted.

**Test.** `NamedValuesTest.anOwnerMayTakeANameThatAnotherOwnerHasHad` keeps the result. It cannot run the deleted repair, so only the original script was seen to fail with `LateReferences`.
