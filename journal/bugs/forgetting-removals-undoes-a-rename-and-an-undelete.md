# Forgetting removed values undid a rename and an undelete

**Found by.** A model, reading and testing the newest changes on real servers.

**How it showed.** After `owner` had forgotten its removals, an undelete did not give an owner back, and a rename in another site was lost.

**Cause.** The unreleased repair stamped its edits just above the old value, and so below the point that was forgotten.

**Fix.** At format 3 [values are bound to their entries](../bound-names.md), and a rename or a delete edits none. The repair is deleted.

**Test.** `NamedValuesTest.aRenameOrADeleteEditsNoOtherEntry`.
