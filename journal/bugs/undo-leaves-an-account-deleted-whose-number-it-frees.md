# An undo leaves an account deleted whose number it frees

**Found by** a model, in black-box testing of real servers.

**How it shows.** A job deletes Ann, and gives her `uidNumber` to Bob, who had none. The undo says that the number is taken and exits 1, though it then takes the number from Bob. A second run brings her back.

**Cause.** Numbers are settled first, among the entries that have one both now and without the author. Bob loses his only with his other values.

**Fix.** The plan compares all that each entry claims now with what it will claim, whatever edit makes the difference. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `UniqueUndoTest.aNumberReturnsFromAnEntryThatHadNone`.
