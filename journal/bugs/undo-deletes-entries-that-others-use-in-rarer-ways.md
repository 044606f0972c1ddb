# An undo deletes entries that others use in rarer ways

**Found by** a model, trying to break the fixes to `undo` on real servers.

**How it shows.** An undo deletes an added entry that someone has since named in a `memberURL`, in a `uniqueMember` with a UID, or in a `memberUid` under a `uid` that it no longer has. It did so for a role's `ratchetScope` too. The entry goes to the recycle bin.

**Cause.** `EntryUses` searches for the holders of a name. It did not search `cn=config`, and no search by an entry's present name finds the other three.

**Fix.** Uses are found in one pass over the history, by ID and by every uid that the entry has had. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `AddedEntryUndoTest.itStaysIfAnyValueHasNamedItUnderAFormerName`.
