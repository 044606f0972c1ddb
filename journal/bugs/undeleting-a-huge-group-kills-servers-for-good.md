# Undeleting a huge group ended every server for good

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** The undelete of a group with a million `memberUid` values ended all three servers, and again at each start.

**Cause.** The change is tiny, but applying it read every member into one batch on the heap. Tidying a deleted group gathered all its keys
in the same way.

**Fix.** `SlicedChange` encodes such a change 8,192 parts at a time into one write batch outside the heap, so it still shows at one instant.
Bulk rounds hand it to the live path. Tidying deletes the keys as it scans them.

**Test.** `SmallHeapTest`, `UNDELETE_OF_NAMED_MEMBERS` and `UNDELETE_OF_LINKED_MEMBERS_IN_A_BACKLOG`.
