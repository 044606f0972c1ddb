# Typos from before an upgrade locked an account everywhere

**Found by** a model that had not written the code, on real servers. No release had it.

**How it showed.** A read-only server is upgraded before its sources. Ann makes three typos there, and signs in at a full server after each. The full servers are then upgraded together. Once the cluster has format 6, all servers refuse her.

**Cause.** Until format 6 the read-only server hears of no sign-ins elsewhere, so it had a full count. It then sent that count, and the restarted full servers had forgotten the sign-ins.

**Fix.** Only a server whose copy was made under format 6 sends its count or keeps it in a file. An older copy is [fetched anew](proxy-at-a-read-only-server-acts-for-a-locked-password.md), which starts the count again.

**Test.** `GuessesTest.aCopyFromBeforeFormatSixIsFetchedAnewAndItsCountsLockNobodyOut`.
