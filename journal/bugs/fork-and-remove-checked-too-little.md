# `fork` and `remove` checked too little

**Found by.** Models, by reading the manual and the code of 0.8.0.

**How it showed.** `fork` left the real credentials on a clone if it was given `--data`, or if they lay outside the configuration's folder. And `remove HOST`, run twice, could remove a second server of that host.

**Cause.** `fork` spared those cases for the sake of labs and of copies beside a real server. `remove` matched the host against the listed servers alone.

**Fix.** `fork` now checks whenever the data directory is the configuration's own, and spares only a server on loopback. `remove` refuses a host that has both a removed and a listed server.

**Test.** `GuardsTest.aForkIsRefusedWhileTheCloneHasTheRealCredentials`, and `OperatorTest`.
