# A recovered loser takes a waiting member

**Found by** a model, trying to break the fix that adds a copy of a conflict's loser as a loser. That fix caused it.

**How it shows.** A group lists a name that nobody has. `recover` adds again an entry that had lost that name in a conflict. The loser becomes the member, and the next entry to take the name does not.

**Cause.** The copy is added under the plain name and marked, so it is the first to take that name. Its stored state is like that of any other loser.

**Fix.** The add records that this claim never held the name, and `NameResolver` passes over it, also once the loser is renamed or deleted. A low version for the add would not have helped, since a value may wait from version 0.

The undelete of a loser that was deleted before format 3 had the same fault, since that delete left no record for a later value to start from. It now makes the same record.

**Cost.** One more kind of name record in format 3, and one more index read for each loser of a name that a value waits for.

**Test.** `CopyIdentityTest.aLosersCopyLeavesAWaitingValueToTheNextHolder` and `soDoesALoserThatAnEarlierReleaseDeleted`.
