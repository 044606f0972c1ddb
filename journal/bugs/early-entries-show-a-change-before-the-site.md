# A feed, the console and a long search showed a change before the site did

**Found by.** A model, reading the code.

**How it showed.** It was a stated limit: a client could see a value, and then an older one on another server of the site.

**Cause.** Only the last entries of a search waited with its result, and the console did not wait at all.

**Fix.** Each slice of a search waits until the site shows the entries in it. A slice that reports changes, and an answer of the console, waits for every change that the server shows. So does any slice while a rename or a change of members is that new. The connection starts nothing else meanwhile.

**Test.** `HeldRepliesTest.theEarlyEntriesOfALongSearchOrAFeedWaitToo`. The console has none.
