# Follow ignored a rename of letter case

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** `ou=icu` became `ou=ICU` on the old server, and kept its DN in the cluster.

**Cause.** Names were compared by their normal forms.

**Fix.** The values of an entry's own name are compared as bytes.

**Test.** `FollowTest.oneRunSettlesSwappedAndReusedNamesAndTheNextChangesNothing`
