# In a site of two, a server that loses packets can drop its healthy mate (open)

**Found by.** A model, in the simulator, while it [shortened a write's way](../a-writes-way.md).

**How it shows.** One server of a site of two begins to lose a fifth of its packets. Usually its mate drops it from the members within 2 s. In 2 of 24 seeds the sick server became the only member instead, and still was 12 s later. The mate then depends on it, and conditional writes can wait for over 5 s.

**Cause.** Each of the two stops hearing the other and proposes a list without it. A server that knows that it loses packets lets the others act first, but it can act before it knows.

**What we tried.** A server used to hold back only once it lagged, and now does so from its first second of lost packets. That took 9 seeds of 40 to 3. Before mates sent fewer confirmations, it was 1 of 40.

**Test.** `SickRolesTest.aLossyServerOfTwoCanStillDropItsHealthyMate` expects to find such a seed.
