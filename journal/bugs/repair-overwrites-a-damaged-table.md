# A repair replaced a table by another server's different one

**Found by.** A model, in testing damaged disks on unchanged 0.4.0 servers.

**How it showed.** Two servers had each written a table with one name and one length. The damaged one took the other's for a sound copy.

**Cause.** `TableSplice` checked only the result's block checksums, which any sound table passes.

**Fix.** The result must have the CRC that the manifest names. Tables from 0.3.0 have none, so both files must name the same random session of their
writer.

**Test.** `StoreDamageTest.anotherTableOfTheSameLengthMendsNothing`.
