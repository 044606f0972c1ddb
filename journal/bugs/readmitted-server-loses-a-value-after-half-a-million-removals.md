# A readmitted server loses a value after half a million removals

**Found by** a model, in black-box testing of real servers.

**How it shows.** A removed site returns with an edit of a list that has since lost 550,000 values. That edit is dropped, with only a warning in one log.

**Cause.** Once removals take half of an entry's room, they are forgotten without waiting for removed servers, which ends every older edit.

**A limit, which is reported.** [No rule can end it](../forgetting-and-absent-servers.md#why-it-is-a-limit) in bounded room. Such forgetting leaves a mark in the record and a key in the index, and `readmit` refuses while any attribute has one, unless it is given `--accept-loss`. It cannot tell whether the returning disk has such an edit. The history keeps the edits once they arrive, and the refusal gives the command that lists them. `readmit` prints addresses, and the history has names, so `--on` with an address said "No changes." It now names the servers that took some.

**Test.** `known-issues/reverts/readmitted-server-loses-a-value-after-half-a-million-removals.py` expects the loss. It fails outright unless `readmit` refuses and the history lists the value.
