# Recover erases an attribute that was renamed

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** An attribute lost its old name after a backup. Recovering its entry erased its value.

**Cause.** A copy names attributes without their OIDs, so one attribute counts as an unknown one and a new one.

**Fix.** The request carries the OIDs of the backup's own attributes. One whose name is gone is found by its OID. A name still comes first, since a stand-in gets a new OID with its real definition. Where the two point at different attributes, both are left alone and reported.

**Test.** `RecoverValuesTest.anAttributeIsFoundByItsOidUnlessItsNameIsAnothersNow`.
