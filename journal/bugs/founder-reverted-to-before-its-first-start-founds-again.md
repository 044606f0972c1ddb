# A founder that was reverted to before its first start founded again

**Found by** a model, testing real servers after reading the code.

**How it showed.** The first site was reverted to snapshots from just after `ratchet init`, with its WAN down. Its first server founded the cluster a second time. The site signed in a deleted user, and saved writes.

**Cause.** `init` stored nothing of the machine, so its disk looked sound under any token. `restore --whole` and `fork` had the same fault.

**Fix.** All three put [a ticket](../founding-ticket.md) on the disk, which only one start can use. Any other start from that disk counts as reverted, and waits for the cluster.

**Tests.** `FirstStartTest.aSnapshotFromBeforeTheFirstStartFindsItsTicketSpent` and `aTicketHoldsOnlyForTheAddressAndTokenThatInitKnew`, `ReadingsTest`, and `CopyHistoriesTest.aFounderThatIsRevertedToBeforeItsFirstStartJoinsItsCluster`.
