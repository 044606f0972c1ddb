# One server that was copied forward after a reopen closed all

**Found by** a model, testing real servers after reading the code.

**How it showed.** Three servers went back to Monday, and an operator ran `ratchet reopen`. One was then given its disk from Friday. The two others dropped their clients and took new identities, and all three waited for another `reopen`.

**Cause.** Friday's disk had witness lists of higher versions for the other two. Each took that as proof that its own disk had gone back.

**Fix.** A list is such proof [only if its author knew the present identity](../lists-that-stand.md). Otherwise the server writes its own list again, and goes on serving.

**Tests.** `ReopenHistoriesTest`. Such a disk now [gets no link at all](../reopened-histories.md).
