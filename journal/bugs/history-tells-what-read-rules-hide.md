# The history tells what read rules hide

**Found by** a model that read the manual and the code, and showed it on real servers.

An auditor and the help desk saw values that were written in a hidden unit, once their entry had moved out. An auditor could also ask which hidden names exist, and saw an empty change for each hidden membership.
Audit rules missed such past values in the same way, in the history and in the change log.

**Cause.** Two routes each judged a change for themselves, by the place that its entry has now.

**Fix.** Both go through [one judge](../one-gate-for-hidden-values.md), `SeenHistory`. The change log gives the audit the same places.

**Test.** `DeskHistoryTest`, and `ChangeLogSearchTest.soDoesOneWhoseEntryHasLeftTheScope`.
