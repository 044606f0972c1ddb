# Beside an archive that acts as a person, restored disks open

**Found by** a model that read the limits.

After a restore of every disk, the servers opened without writes that such an archive had.

**Cause.** A closed server can check no password, so the servers did not wait for that archive.

**Fix.** The archive keeps [a pass](../archive-as-witness.md#an-archive-that-acts-as-a-person), and can start while all servers are closed. Once the cluster has format 7, they wait for it as for any other.

**Test.** `ArchiveCommandTest.anArchiveThatActsAsAPersonIsAWitnessAndIsMissedAfterARestore`.
