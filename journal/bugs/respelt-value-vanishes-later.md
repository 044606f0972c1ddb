# A value vanished some time after its spelling was corrected

**Found by** a model, trying to break the fix for spellings on real servers.

**How it showed.** One modify deleted `ann lee` and added `Ann Lee`. When the entry's removals were next condensed, the value was gone on every server. Values that 0.4.0 had condensed so vanished at the upgrade.

**Cause.** A condensed removal of the normal form ended every other spelling up to its version, and so also the one that the same change had added.

**Fix.** It ends only spellings of a lower version. The price: a spelling that another server added one millisecond before the removal of a spelling that is not the normal form shows again once that is condensed.

**Test.** `MergingTest.aValueThatOneWriteRespeltOutlastsCondensing`
