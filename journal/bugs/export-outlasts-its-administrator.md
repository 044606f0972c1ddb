# An export outlasted its administrator

**Found by** a tester, on real servers.

**How it showed.** An export with `--as` went on to its end, with every hash, after the person had been disabled and had lost her role. A former reader could likewise page on through deleted entries.

**Cause.** A command was judged once for each request, and an export or a backup is one request. The show-deleted control was judged only with its first page.

**Fix.** `CommandGate` wraps every streamed answer, so that each write asks again for the person's roles, or whether the secret is still accepted. That asks only this server's entries, so that a short wait for a lease does not end a backup of hours. A search with deleted entries asks for the role at each entry.

**Cost.** A backup that runs with the cluster secret fails if the secret is replaced meanwhile.

**Tests.** `PersonsTest.anExportEndsAndNoLargeRequestIsKeptOnceThePersonIsDisabled`, `HttpPortTest.aStreamEndsWithItsCallersRight`, `ShowDeletedTest.theNextPageNeedsTheRoleToo`
