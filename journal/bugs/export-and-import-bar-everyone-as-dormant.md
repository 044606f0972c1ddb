# An export and an import bar everyone as dormant

**Found by** a model that tested the cutover and the import against real servers.

**How it showed.** With `ratchetMaxIdle` set once, every old account got 49 in the new cluster.

**Cause.** The limit's start was the attribute's version, which an export does not carry.

**Fix.** The export writes it as `ratchetIdleSince`.

**Test.** `ExportedStateTest.anIdleLimitKeepsItsStart`.
