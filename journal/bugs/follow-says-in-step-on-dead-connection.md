# Follow said "In step" on a dead connection

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** After a firewall forgot the connection, the last line stayed "In step", and a cutover would have lost the later changes.

**Cause.** Silence was taken for no changes.

**Fix.** The connection is probed every 2 s. "In step" is taken back 10 s after the last answer that was followed by a settled copy, so a frozen Ratchet server ends it too. After 30 s of silence the command connects again.

**Test.** `FollowTest.silenceIsNotTakenForBeingInStep`
