# Many ranges in one read kill a server

**Found** by a model that read the code for memory with no bound, and tried it on real servers. An ordinary account asked a group of 20,000 for `member;range=0-*`, `member;range=1-*` and so on, 1,000 times in one request. The server ran out of heap.

**Cause.** `EntryWriter` listed and copied the values again for each range. The memory for clients is charged only once an entry's message is whole.

**Fix.** An attribute's ranges that overlap are joined when the request is read, and all are cut in one pass over the values. So ranges send no value twice, and the answer's size follows the entry's and not the request's.
A client already has to read the range from the attribute's name in the answer, since that may end with `*`.

A limit on the number of ranges was rejected: any number above one still multiplies the largest entry.

The other lists in a search were read for the same mistake. Attributes and views that are named twice are sent once, and the dereference control has its own bound in bytes.

**Test.** `ActiveDirectoryTest.rangesThatOverlapAreAnsweredAsOne`.
