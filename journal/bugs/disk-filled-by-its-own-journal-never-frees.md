# A disk that its journal had filled never resumed

**Found by.** A model, in stress testing of unchanged 0.4.0 servers.

**How it showed.** A burst filled a small disk with journal. Long after `journal-retention` the server was still full and out of service.

**Cause.** A trim waits until the server has pulled all that the voters show, and a full server pulls nothing.

**Fix.** The pull is there so that of two servers that trim, one can seed the other. That holds as well if every server has the trimmed part, so a
full server asks them all, also from behind its gate. A server that is down holds this up. Pulling into the reserve was not built, since the backlog
has no bound.

**Test.** `TrimHistoriesTest.aFullServerTrimsWhatEveryServerHolds` and `aFullServerKeepsWhatAnotherMayLack`.
