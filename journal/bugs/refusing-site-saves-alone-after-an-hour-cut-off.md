# Refusing site saves alone after an hour cut off

**Found by.** A model found it, testing sites and leases on real server processes.

**How it showed.** After an hour's cut from a site of clones, a site with `when-cut-off = refuse` acknowledged a delete alone, and lost it.

**Cause.** The clones expired, and the site took itself for the only one.

**Fix.** Silence counts against a clone only while another server of its site serves, and a majority of voters does. See [expiry](../expiry.md).

**Test.** `ExpiryHistoriesTest.aSiteOfClonesOutlastsALongCut`.
