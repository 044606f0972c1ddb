# An assertion on uSNChanged lost an update at a read-only server

**Found by.** A model, testing real servers after reading the code.

**How it showed.** The read-only server's USNs ran ahead of its source's. A write under `(uSNChanged<=N)` succeeded, though another client had changed the entry.

**Cause.** The request was passed on as it was, so the source compared the client's number with its own.

**Fix.** The read-only server judges those terms, and sends its verdict with a point in the source's journal that it shows. The write is made only if the entry has not changed since that point, at the source and then at the owner. Otherwise the terms are judged again. Our first version passed a refuted assertion on to the owner, which read the client's own again. The source now refuses it itself.

**Test.** `RelayedWritesTest.aFalseOneFailsWhicheverServerIsTheSource`.
