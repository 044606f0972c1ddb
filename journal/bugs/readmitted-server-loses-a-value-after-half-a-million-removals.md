# A readmitted server loses a value after half a million removals

**Found by** a model, in black-box testing of real servers.

**How it shows.** A removed site returns with an edit of a list that has since lost 550,000 values. That edit is dropped, with only a warning in one log.

**Cause.** Once removals take half of an entry's room, they are forgotten without waiting for removed servers, which ends every older edit.

**Open, but no longer silent.** Such forgetting leaves a mark in the record and a key in the index, and `readmit` refuses while any attribute has one, unless it is given `--accept-loss`. It cannot tell whether the returning disk has such an edit, or when its server left. An expired clone needs no command, and still loses its edit. [Forgetting and absent servers](../forgetting-and-absent-servers.md) has the options.

**Test.** `known-issues/reverts/readmitted-server-loses-a-value-after-half-a-million-removals.py`, expected to fail.
