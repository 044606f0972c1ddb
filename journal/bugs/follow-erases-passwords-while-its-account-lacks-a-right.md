# `follow` erases passwords while its account lacks a right

**Found** by a model that tested the cutover against a real OpenLDAP server. For a few seconds the account could not read hashes, and one person's title changed. His password was erased.

**Cause.** The right to read passwords was checked only before a comparison.

**Fix.** That check now remembers the entry whose password it read. When a changed entry shows no password, that one is read again, and if it shows none either, nothing is passed on until a new comparison can begin.

Asking the old server `(!(userPassword=*))` about the entry itself would be exact, but a rule that hides the attribute on all groups would then hold the command up for good.

**Limit.** A right that is lost for only some entries, or in the middle of a comparison, still erases their passwords until the next comparison.

**Test.** `FollowFaultsTest.whatALostRightHidesIsNeitherDeletedNorErased`.
