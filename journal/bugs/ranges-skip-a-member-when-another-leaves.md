# Ranges skipped a member when another left

**Found by** a model, testing real servers after reading the code.

**How it showed.** A client read `member;range=0-9` and then `10-*`. One of the first ten left between the two, and the client never got the eleventh.

**Cause.** A range went by position in the group as it was at each request.

**Fix.** A connection keeps hashes of the last 32 values that it was sent of an attribute. A range that starts where that one ended goes on after them. If all 32 have left it starts over, since a repeat does less harm than a gap. Keeping every value sent would be exact in any order, but costs 8 MB for a group of a million. Nothing tells another connection where the client was.

**Test.** `ActiveDirectoryTest.rangesMissNobodyWhoStays`.
