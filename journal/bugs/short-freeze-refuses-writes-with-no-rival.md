# A short freeze refused writes that had no rival

**Found by** a model, reading the code and then freezing real servers under load.

**How it showed.** Four servers in two sites were all stopped for 0.3 s, 27 times in 40 s. These writes got unavailable (52), in one run before the fix and one after:

| Client | Before | After |
|---|---|---|
| Pipelines add, rename, modify and delete of its own entries | 174 of 5,640 | 0 of 5,560 |
| Pipelines replaces over 250 entries of its own | 924 of 128,000 | 0 of 132,000 |
| Four connections replace one attribute on one server | 11 of 1,530 | 5 of 1,544 |
| Replaces one attribute on two servers in turn | 3 of 492 | 2 of 490 |

**Cause.** The guard took the server's own earlier writes for another's. It knew them by their DN, which a rename changes, and kept them in a table where one pushed out another.
Writes that were held back for the catch-up also started again in no order, so the later overtook the earlier.

**Fix.** Own writes are known by the entry's ID, in a map that drops only the oldest. Held writes start again in their order.

**Test.** `LateWritesTest.aClientsOwnEarlierWritesAreNoRivalsUnderAnyName`, `norWithManyOtherWritesInBetween` and `thoseThatAreHeldBackKeepTheirOrder`.

**Cost.** A map entry for each write, and three for one that gives or takes a name, up to 32,768. It was not timed.

**Left.** In the last two rows another request did write the same attribute around the freeze, and the server cannot tell which was sent first.
