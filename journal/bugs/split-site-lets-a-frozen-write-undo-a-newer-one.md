# A split site let a frozen write undo a newer one

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A site's quorum was cut off and saved a password. An older reset, which had waited out a freeze in another site, succeeded and won at the heal.

**Cause.** A wave counted a site as heard once any of its servers answered, even one that had no leases. The owner uses the same wave.

**Fix.** A server names its site only while it holds its read leases, and so shows all that the site has acknowledged.

**Test.** `OwnerHistoriesTest.theSmallerPartOfASplitSiteDoesNotAnswerForIt`.
