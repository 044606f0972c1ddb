# A substring search prepared a fresh value twice

**Found by** a tester, who compared indexed searches with scans on real servers.

**How it showed.** A search for part of a name with a capital J and a caron missed an entry that had just been added, in the very letters that it was written with.

**Cause.** Values that are not yet in the substring lists are tested one by one. They are prepared already, and the test prepared them again. For [a few letters](a-few-letters-do-not-match-their-capitals.md) that changes them.

**Fix.** They are tested as they are.

**Test.** `FreshSubstringTest`
