# A restarted server never asked a slow mate for its lease

**Found by** a model, trying to break the new rule for leases on real servers.

**How it showed.** One server's disk took 600 ms a sync, and its mate restarted. The mate then accepted replaced passwords. The test also showed that a revert of the slow server under the same token went unnoticed.

**Cause.** One flag of the pulse had come to mean both "past its gate" and "fit to be leaned on". A slow server still saves writes, but looked like one at its gate. So nobody asked it for a lease, or noted how far it had served.

**Fix.** At format 3 the pulse has a flag for each.

**Test.** `LaggingReaderHistoriesTest.aRestartedServerAsksAMateWithASlowDiskForItsLease`. The revert has only the original script, which passes now.
