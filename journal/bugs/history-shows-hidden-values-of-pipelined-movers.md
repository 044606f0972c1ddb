# The history shows hidden values if the move out was pipelined

**Found by** a model that tested the history's read rules on real servers.

**How it shows.** A client sets a value of a hidden entry, replaces it, and moves the entry out of the hidden unit, without waiting for the answers. `ratchet history` then shows an auditor the first value. That happened for 40 of 40 entries, and for none if the client waited.

**Cause,** from reading the code. `SeenHistory.of` gives a change's time to `PastEntries.asOf`, which compares it with the version of the move. A write that has waited is dated at its arrival, so the move seems to precede the changes before it.

**Open.** No fix was built. Comparing versions alone may not do: a whole pipeline can have one time of arrival, and a modify's version can lead the clock.

**Test.** `known-issues/signin/history-shows-hidden-values-of-pipelined-movers.py`, expected to fail.
