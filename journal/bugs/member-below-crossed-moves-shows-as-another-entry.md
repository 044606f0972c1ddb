# A member below two crossed moves showed as another entry

**Found by.** A model, by testing unchanged servers of the unreleased 0.5.0 through LDAP across a cut.

**How it showed.** Two sites moved two units below each other, and one was shown in LostAndFound. A member value with the name that its move had given it named no entry. The group showed that unit instead, and a search for it found nothing.

**Cause.** The value was bound to whoever claimed the name, though the cycle kept that entry from showing it.

**Fix.** A new value passes over an entry that cuts a cycle, until it does show that name. Its next rename records that it had not.

**Test.** `WaitingValuesTest.anEntryThatCutsACycleDoesNotHoldTheNameThatItWasGiven`.

**Cost.** Binding a value that names no entry works out the place of each entry above it.
