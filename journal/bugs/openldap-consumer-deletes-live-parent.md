# An OpenLDAP consumer deleted a live unit

**Found by** a model, trying to break the feed's new order with a real slapd.

**How it showed.** A person left a ward, and the ward was deleted while the consumer was down. The consumer then deleted the ward's live parent too.

**Cause.** Inferred from slapd's log: after a move out of a glue entry, its next delete also takes the parent if that is a leaf. The feed's next delete was a real one.

**Fix.** After any move, the feed first adds a decoy and deletes it.

**Test.** `OpenLdapConsumerTest.aWardThatIsEmptiedAndDeletedLeavesItsParent`
