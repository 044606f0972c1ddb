# The change log began again for a large undelete

**Found by.** A model, testing real servers after reading the code.

**How it showed.** The undelete of an entry with 9 MiB gave every consumer 4096.

**Cause.** The values of an undelete lie in the cut, which could have 8 MiB.

**Fix.** A cut may have nearly 16 MiB, and records that take more are spread over several. Only the last of those moves the frontier, so a failure repeats records and loses none. The limit of 200,000 now counts entries and not records.

**Test.** `ChangeLogValuesTest.aLargeUndeleteStopsNobody`.
