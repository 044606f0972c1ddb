# The console's Delete removed the wrong person

**Found by** a model, using the console of real servers in a browser.

**How it showed.** Two orphans had one uid. While Delete's question about one was open, that one was settled elsewhere, and the other took over its DN. Confirming deleted the other.

**Cause.** A conflict was known by its kind, DN and text, which the two shared.

**Fix.** It also carries its entry's `entryUUID`, for Delete and for Rename. A command of 0.4.0 sends none, and is checked as before. A [loser no longer inherits the name](orphan-loser-inherits-the-name.md), so our first test passed without this fix. The test now has a later orphan take the DN.

**Test.** `ConsoleTest.aDeleteSparesTheEntryThatHasTakenOverTheName`
