# The session client went backward in a streamed search

**Found by.** A model, reading the code.

**How it showed.** A listener got entries from a server that then failed, and older ones from the next.

**Cause.** Only a search's end brings the token that covers its entries.

**Fix.** The listener gets the entries after that.

**Test.** `SessionClientTest.aListenerGetsNoEntryThatTheTokenDoesNotCover`.
