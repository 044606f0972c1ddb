# An upgrade stranded the read-only servers of a rebuilt cluster

- **Found by:** a model, testing real servers after reading a fix. No release had it.
- **How it showed:** Release 0.6.0 had rebuilt a cluster from its export. After the upgrade every source turned its clinic away, which signed in deleted people and could not be removed.
- **Cause:** Sources refused every imported enrolment, also one that they had been serving.
- **Fix:** The import drops the key, and sources no longer ask where a key came from. See [the design](../whose-read-only-server.md).
- **Test:** `OtherClustersTest.oneMadeFromAnExport` checks that the key is dropped. No test in the project upgrades such a cluster.
