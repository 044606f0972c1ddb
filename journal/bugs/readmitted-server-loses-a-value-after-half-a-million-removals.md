# A readmitted server loses a value after half a million removals

**Found by** a model, in black-box testing of real servers.

**How it shows.** A removed site returns with an edit of a list that has since lost 550,000 values. That edit is dropped, with only a warning in one log.

**Cause.** Once removals take half of an entry's room, they are forgotten without waiting for removed servers, which ends every older edit.

**Open.** The limit was only moved out. [Forgetting and absent servers](../forgetting-and-absent-servers.md) has the options.

**Test.** `known-issues/reverts/readmitted-server-loses-a-value-after-half-a-million-removals.py`, expected to fail.
