# A test of audited reads hung in its client

**Found by.** `AuditedReadsTest`, which hung once while it read through the LDAP SDK's `LDAPEntrySource`. That run left no stack.

**Likely cause.** A model repeated the pattern against real servers, and it hung on the 41st connection. The server had ended the search. The client was in `LDAPConnection.close`, which puts a last result into the source's queue of 100 entries, and waits for room. Only the closing thread could have made room.
With each source closed before its connection, 150 audited searches and feeds of 3,000 entries ended, none slower than 2 s. Half were abandoned.

**Fix.** The test counts entries in a listener, which has no queue. The product did not change.
