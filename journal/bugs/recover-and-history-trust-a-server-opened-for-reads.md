# Recover and history trusted a server that was open only for reads

**Found by** a model, in black-box testing of real servers.

**How it showed.** A reverted server lacked a delete. `history` showed no changes, and `recover` found nothing to do. Both exited 0.

**Cause.** Such a server calls itself current.

**Fix.** It refuses the commands that compare and write, and its history says that later changes may be missing.

**Test.** `GuardsTest.aServerThatIsOnlyOpenForReadsIsNotReadyAndGivesNoBackup`
