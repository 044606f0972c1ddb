# Recover erases an attribute that was renamed

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** An attribute lost its old name after a backup. Recovering its entry erased its value.

**Cause.** A copy names attributes without their OIDs, so one attribute counts as an unknown one and a new one.

**Not fixed.** A copy should carry each attribute's OID.

**Test.** The script of that name in `known-issues/`.
