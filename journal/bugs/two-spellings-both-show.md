# Two spellings of one value both showed

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** Two sites added one name, with its accent composed and decomposed. Both showed, and writing them back got (20).

**Cause.** The quick test that flags a record for mending compared only ASCII letters and digits.

**Fix.** It normalises text that is not ASCII, names and times first.

**Test.** `MergingTest.spellingsThatDifferInMoreThanCaseShowAsOne`.
