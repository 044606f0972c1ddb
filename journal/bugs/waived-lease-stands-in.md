# A lease that named no write stood in for a writer

**Found by.** A model, by a search of the simulator's seeds. It was not reproduced on real processes.

**How it showed.** Two servers had no witness, while a third went on saving. One of the two did not hear the writer for 60 ms, and answered without its write.

**Cause.** Two servers without a witness require nothing of each other, so their leases name no write. Such a lease still counted as a stand-in's.

**Fix.** It no longer does. The reader waits for the writer's own lease, or until the writer is apart.

**Test.** `ExcuseHistoriesTest.aServerWithoutAWitnessStandsInForNobody`.
