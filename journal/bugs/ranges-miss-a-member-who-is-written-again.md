# Ranges missed a member who was written again

**Found by** a tester, on real servers with no fault.

**How it showed.** A member had been listed before her entry existed. Between two ranges, one modify deleted and added her, and neither range had her.

**Cause.** A group lists its links by ID, and then its texts. The modify turned her text into a link, which lay in front of the connection's mark.

**Fix.** A mark notes its USN. If the group's texts have been edited since, the next range also has the members that were linked since, wherever they lie, and none of those counts as the mark. If the store no longer remembers which they are, the range begins again at the first member.

**Not chosen.**

| Way | Why not |
|---|---|
| List texts among the links, by their entry's ID | A text then moves when its entry is added, as when people are loaded after their groups. |
| List texts first | Members then move only backward, but they take the mark with them, past texts that were not sent. |
| Remember every value that was sent | It needs no order at all, but up to 1.5 MB a connection for first ranges alone, against 64 kB. |

**Test.** `ActiveDirectoryTest.rangesMissNobodyWhoIsWrittenAgain`
