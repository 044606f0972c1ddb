# An owner that was alone ignored a site in reach

**Found by.** A model, testing real servers after reading the code.

**How it showed.** Two sites shared their storage, and the third was down. An account was renewed in one, and then deleted in the other under the assertion that it had expired.

**Cause.** A site that was alone sent no wave. But alone means that no site can hold a second copy, and not that none is in reach.

**Fix.** It sends the wave. It still does not wait for the sites that this misses.

**Test.** `OwnerHistoriesTest.anOwnerThatIsAloneStillHearsASiteThatSharesItsStorage`.
