# A large group could not be recovered

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** `recover` of an emptied group of 520,000 was refused by the limit on one write.

**Cause.** All members went in one replace.

**Fix.** They are written in steps. The copy still reaches the server in one request. Its limit of 32 MiB then refused a group of 900,000, so it is now a 32nd of the heap, up to 512 MiB.
With a heap of 1,280 MB, that group's 850,000 missing members came back in 143 s, on three busy cores. No test has a group of that size.

**Test.** `MemberChangesTest`
