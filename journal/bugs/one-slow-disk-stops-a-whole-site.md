# One slow disk cut off a whole site

**Found by.** A model, in testing of sites and leases on unchanged 0.4.0 servers.

**How it showed.** With syncs of 1 s on the server that had the WAN link, its site and mostly the other counted as cut off, again and again.

**Cause.** The server still pulsed as serving, so it stayed the parent, and every confirmation waited for its disk.

**Fix.** `DiskPace` times the journal's syncs. A server whose sync takes over 500 ms, for changes that a mate had synced within 250, pulses as a full one does, and
the tree moves around it. A plain threshold was not built: on a shared array it would take every server out of the tree at once.

**Test.** `LaggingReaderHistoriesTest.aSlowDiskDoesNotCutOffItsSite`.
