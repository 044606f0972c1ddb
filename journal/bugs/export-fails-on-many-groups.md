# An export failed now and then with a NullPointerException

**Found by** a model, as a test of exports that failed once in CI.

**How it showed.** `ImportTest.everyKindOfGroupIsExportedWithAllItsMembers` failed with "this.moment is null". It had passed in every earlier run, since its file has only three groups. With 20,000 groups the export failed three times of three. An audit had also once been unable to export a backup, which may have been the same fault.

**Cause.** Reading from one moment gave `EntryFinder` state, and all entries of a search share one finder. The exporter hands a search's entries to four threads. One thread ended its moment while another was using it. The finder said "for one thread", but `Entry` did not say that it shares one.

**Fix.** The exporter gives each entry a finder of its own (`Entry.detached`). The other places that hand work to threads were read: `CandidateFilter` has a finder for each slice, and `Waves` passes no entries.

**Test.** `ImportTest.manyGroupsAreExportedSideBySide`.
