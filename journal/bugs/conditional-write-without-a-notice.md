# A crashed server's write undid a reset that asserted `pwdChangedTime`

**Found by** a model that tested 0.8.0 on real servers.

**How it showed.** A server set a password and crashed before it answered. A later reset with that assertion was saved. When the server returned, the old password signed in everywhere.

**Cause.** The [notice](../one-order-of-writes.md#notices) named only what a request both read and named, while the owner also placed what the server wrote along with it. An edit with no notice can only step, below every plain write since.
Three more shapes had no notice, or one for other cells: an assertion on a supertype such as `name`, a value that is stored with `;binary` or under a former name, and an entry that the client's server did not have yet.

**Fix.** `Condition` alone says what a request tests, with subtypes and the sources of views. Its notices cover the whole entry once any part of the account is written, and otherwise each stored name that the editor may write.
A server that lacks the entry catches up first.

**Test.** `ConditionalResetTest`, and `ConditionalEditsTest.itsNoticeCoversWhatItPlacesUnderAnyName` and the one after it.

**Cost.** A conditional modify of an entry that does not exist takes one more wave. Any password change with an assertion now has a notice.
