# The history names a once hidden member after her delete

**Found by** a tester, on real servers.

Lee joined and left an open group while she was hidden, and was then moved out. An auditor did not see her in those changes until she was deleted.

**Cause.** `SeenHistory` looked a value's entry up by its shown name, which finds nothing after a delete, or finds a namesake. The reference model checks only that no shown name lies in a hidden scope now.

**Fix.** It judges the entry that the stored value stands for, by its ID, before the value becomes text.

**Test.** `DeskHistoryTest.soIsTheEntryThatItNamesEvenOnceThatIsDeletedAndHasANamesake`.
