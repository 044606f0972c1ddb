# A backup of a read-only server was dated today

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** The nightly backup of an old snapshot exited 0.

**Cause.** The same as for [its readiness](lone-read-only-server-is-ready.md).

**Fix.** A backup needs a server that has passed its gate.

**Test.** `GuardsTest.aServerThatIsOnlyOpenForReadsIsNotReadyAndGivesNoBackup`
