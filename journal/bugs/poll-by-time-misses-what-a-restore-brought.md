# A poll by time missed what a restore brought

**Found by** a model, testing restores on real servers.

**How it showed.** A server got another site's backup during a cut. A client that polled it by `modifyTimestamp` never saw a disabled account.

**Cause.** The files kept the other server's dates of arrival. Only a fetched copy was dated anew.

**Fix.** So are a restored backup and another address's files, at their first start. Polling clients then fetch every entry that has changed since the import, once.

**Test.** `RestoredStartTest.theChangesInFilesFromElsewhereCountAsHavingJustArrived`
