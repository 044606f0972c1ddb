# A look at the root DSE began the change log

**Found by.** A model, testing real servers after reading the code.

**How it showed.** An anonymous client that asked as UnboundID's `getRootDSE` does began the numbering, and waited 0.4 s for it. The numbers also came with `*`, and not with `+`.

**Cause.** Any search that named a number counted as a reader's. The attributes were looked up in a schema that lacks them.

**Fix.** Only a caller who may read the log counts, and only without `+`. The directory's schema gives the attributes.

**Test.** `ChangeLogSearchTest.aClientThatOnlyLooksAtTheRootNumbersNothing`.
