# The owner made the write of a client that had left

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A client added an account with a unique `uid`, and closed its connection after a second. The account appeared some seconds later.

**Cause.** The client's server looked for its leaving only before it passed the request on.

**Fix.** That server sends the owner a `Withdraw`. The owner also drops the requests of a server whose link has closed. A read-only server does the same with its source.

**Test.** `OwnerHistoriesTest.theOwnerHearsThatAClientHasLeft`.
