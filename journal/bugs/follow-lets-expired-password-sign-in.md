# Follow let an expired password sign in

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** A password that expired on the old server while the command ran still worked in the cluster.

**Cause.** The time was read once, at the start, and nothing looked at an entry again without a change.

**Fix.** Each reading has its own time, and says when the entry must be read again.

**Test.** `LiveImportTest.anAccountSaysWhenItsPasswordExpires`
