# The undelete of an old unit took a live member's group

**Found by** a model, testing real servers. 0.4.0 did not have the bug.

**How it showed.** A group listed dan before he existed. His unit was deleted and added anew, and he was added there. Once the new unit was renamed and the old one undeleted, he was no member, and a later dan in the old unit was.

**Cause.** The value lies below the old unit's ID, and went on by that unit's name only while it was deleted.

**Fix.** An undelete records its version. A value still goes on by the name if that way had reached an entry before the undelete. One that is written later holds that version, and does not.

**Test.** `WaitingValuesTest.anUndeleteOfAUnitTakesNoValueFromAnEntryOfItsSuccessor` and `norDoesAValueThatIsWrittenAfterItGoThere`.

**Cost.** One key for each undelete, and one cached read for each level of a value that has no ID and is no longer as it was written.
