# A later delete lost to another spelling of its value

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** One side of a cut wrote `ward7@x` again, and the other later deleted `Ward7@x`. After the heal the value was back.

**Cause.** Stamps belong to a value's bytes, and a delete stamps only the spellings that its server knows.

**Fix.** A read hides a value that was removed later in any spelling (`Spellings`). A condensed removal also keeps the hash of the normal form, and forgetting leaves hidden values out. Merging by normal form was not built: it would make a merge depend on the added schema, and differ from 0.4.0's during an upgrade. A record that 0.4.0 tidied with such a clash shows it until its next write.

**Test.** `MergingTest.aLaterDeleteEndsAnotherSpelling` and `aLaterDeleteEndsAnotherSpellingOnceItIsCondensedOrForgotten`.
