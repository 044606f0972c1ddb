# The console misreported the cluster

**Found by** a model, using the console of real servers in a browser.

**How it showed.** With its peers dead, a server was said both to save writes in its site and to refuse them, and an isolated one blamed the WAN. An orphan that had also lost its name counted twice. A tab that came back from the background stayed green for 8 s though its server hung.

**Cause.** The finding for a cut-off site ignored whether the server reached anyone. Two counts were added. A hidden tab does not poll.

**Fix.** A server that reaches nobody is reported as just that. Entries are counted once. A tab that comes back is grey until its server answers.

**Test.** `DiagnosisTest.aServerThatIsAloneIsNotSaidToSaveWritesOrToLackOnlyTheWan`, `ConsoleTest.aDeleteSparesTheEntryThatHasTakenOverTheName` and `aTabThatComesBackIsNotGreenUntilItsServerHasAnswered`
