# A child overtook its parent's rename

**Found by.** A model, from a rare failure of `FeedClientsTest`.

**How it showed.** slapd kept a unit under its old name, and its children under the new one.

**Cause.** A round reads each entry as it sends it. After a rename in mid-round, slapd made glue for the new parent, which then blocked the real one.

**Fix.** Each entry follows those of its ancestors that may differ on the consumer.

**Test.** `OpenLdapDeliveryTest.aChildNeverOvertakesItsParentsRename`.
