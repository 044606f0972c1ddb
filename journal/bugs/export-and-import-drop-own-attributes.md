# An export and import dropped the site's own attributes

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** A site's `parentId` and the password history were dropped as bookkeeping.

**Cause.** Bookkeeping was known by its name alone.

**Fix.** In Ratchet's own export, an attribute that its schema defines is kept.

**Test.** `GuardsTest.anExportKeepsAttributesThatOtherServersUseForBookkeeping`
