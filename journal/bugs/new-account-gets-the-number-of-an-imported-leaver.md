# A new account got the number of an imported leaver

**Found by** a model, testing real servers after reading the code.

**How it showed.** After an import with numbers from 100,000,000 up, new accounts got the `uidNumber` of deleted ones, which could then not be undeleted.

**Cause.** A server passed over only the numbers that a search found. That left out deleted entries, and those that a large tree delete had hidden.

**Fix.** Each store [remembers the numbers of deleted entries](../numbers-of-deleted-entries.md).

**Test.** `NumbersTest`, with a delete in each place where a store can hold one.
