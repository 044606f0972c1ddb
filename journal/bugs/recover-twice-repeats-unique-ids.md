# A recover in each of two cut-off sites repeated unique IDs

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** After the heal, two live entries had one `entryUUID`, `objectSid` and `uidNumber`, and the export did not import.

**Cause.** The same as for [two recovers at once](recovers-at-once-repeat-unique-ids.md).

**Fix.** See [one entry for an entryUUID](../one-key-a-uuid.md).

**Test.** `CopyIdentityTest`, which also has an undelete against an add, and a purge on one side.
