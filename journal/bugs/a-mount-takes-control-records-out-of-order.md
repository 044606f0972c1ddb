# A mount took control records out of order

**Found by** a model, in simulator seed 430005342 of commit 1a96fcac, with 40 servers.

**How it showed.** `ServersReidentify` reported that a server had journaled a run's server entry, and skipped the witness list before it. Nothing was lost: the list came later in the same mount.

**Cause.** A mount listed its control records in the order of its layers. That order need not put causes first.

1. A server leaves out the layers whose changes it holds, and passes the rest on.
2. After [a top-up](../a-heal-in-one-mount.md) the offer has the layers of two sources. A further layer may repeat a change whose first layer was left out.
3. So the offer continues the heads of a server that lacks that change. That server met the change after its effects.

The ledger folds control records one by one, and for some the order matters. An owner's intent counts only after its succession, and intents are enacted in the order in which they were folded. An epoch clears the records before it.
A client's write could not be lost in this way. `mount-whole-prefix` held, the store takes a mount at once, and its result does not depend on the order of changes.

0.7.0 has no top-up. But it lists the records in the same way, and a store's layers overlap after any mount. We did not try to show the fault there.

**Fix.** A mount sorts its control records by their origins' USNs. A [USN is a count](../mounting-layers.md#a-usn-stays-a-count), and a journal holds the causes of all that it holds. So a record's USN is above those of its causes.

| Other option | Why not |
|---|---|
| Refuse an offer in which a span begins after a gap | It misses a cause of another origin. |
| Pass on a topped-up offer in its two parts | It misses layers that overlap within one store. |

The simulator now journals a mount's changes in that order too. It still checks each against its causes, and the mount's records against that order.

**Test.** `LayerOfferTest.aRecordIsMountedAfterACauseThatOnlyALaterLayerHas`.
