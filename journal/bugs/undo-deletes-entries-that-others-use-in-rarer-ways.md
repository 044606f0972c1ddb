# An undo deletes entries that others use in rarer ways

**Found by** a model, trying to break the fixes to `undo` on real servers.

**How it shows.** An undo deletes an added entry that someone has since named in a `memberURL`, in a `uniqueMember` with a UID, or in a `memberUid` under a `uid` that it no longer has. It did so for a role's `ratchetScope` too. The entry goes to the recycle bin.

**Cause.** `EntryUses` searches for the holders of a name. It did not search `cn=config`, and no search by an entry's present name finds the other three.

**Fix.** It searches `cn=config` too, which costs one more search for each name.

**Open.** The other three have no index by the entry, so each needs a pass over all such groups and their histories. A former `uid` may also have passed to another account, whose uses must not count. That was not built.

**Test.** `AddedEntryUndoTest.aUnitStaysThatSomeoneElseHasMadeTheScopeOfARole`. The script `undo-deletes-entries-that-others-use-in-rarer-ways` shows the rest, and is expected to fail.
