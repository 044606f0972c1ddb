# A backup of a site with full disks lacked the other site's writes

**Found by** a model, trying to break [the fix for one full server](backup-of-a-server-that-is-behind-lacks-saved-writes.md) on real servers.

**How it showed.** Both disks of one site were full. `backup` picked that site, exited 0, and lacked 50 users whom the other site had saved. 0.4.0 does the same.

**Cause.** The server had all that its own site had acknowledged, so it counted as current.

**Fix.** Where there are other sites, a server with a full disk gives no copy. Commands prefer a server that has no alarm.

**Test.** `FullDiskCopyTest`.
