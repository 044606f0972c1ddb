# A recovery chose the older of two tombstones

**Found by** a model, trying to break an earlier fix on real servers.

**How it showed.** 0.4.0 had added an entry again. After the upgrade she was disabled and deleted, and `recover` added her once more, enabled.

**Cause.** 0.4.0 kept the first tombstone, so two had her `entryUUID`. A shortcut took the one with the backup's key.

**Fix.** The shortcut is deleted, and the newest counts. Each request with a deleted entry now reads the whole bin.

**Test.** `DeletedCopiesTest`. The original script, which runs both versions, failed before and passes now.
