# A search missed a group during its member's rename

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** `(|(member=OLD)(member=NEW))` now and then found nothing.

**Cause.** Only names that had been found were looked up again, so a rename between the two look-ups left both missing.

**Fix.** A list, a filter and the entry that is sent are [read at one moment](../one-moment.md).

**Test.** `OneMomentTest.aSearchFindsAGroupUnderEitherNameOfItsMember`.
