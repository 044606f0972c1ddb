# The status hid a server's damage during each try of a copy

**Found by** a case that failed now and then on a busy machine. A model traced it by running two at once on two cores, where one of the first two failed.

**How it showed.** A damaged server rightly stayed closed, with its files in place. But its line in the status said only "Copying the directory from s2".

**Cause.** Such a server fetches a copy every few seconds, finds that it lacks a write, and discards it. While a copy was under way, the sentence about it took the place of the one about the damage. On a busy machine a copy takes longer, so the status met one more often.

**Fix.** The damage comes first, and what the server is doing follows.

**Test.** `DamageHistoriesTest.theStatusTellsOfTheDamageWhileACopyIsFetched`.
