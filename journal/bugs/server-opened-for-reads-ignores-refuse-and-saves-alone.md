# A server that was opened for reads kept its old settings

**Found by** a model, testing real servers after reading the code.

**How it showed.** A site was reverted to before `when-cut-off` was set to `refuse`, and opened for reads at its gates. It caught up and served. In the next cut it saved alone, and a second revert lost those writes.

**Cause.** A reverted disk has an old copy of the cluster's settings, so a run restarts at the end of its gate if the directory has others. A run that was open for reads put that off, and skipped the check when it passed its gate, because its port was already open.

**Fix.** `Run.serve` compares the settings whenever a run passes its gate, before it takes a write.

**Cost.** If the settings differ, the server drops its connections once and passes its gate again.

**Test.** `GuardsTest.aServerOpenedForReadsTakesTheClustersSettingsAsItPassesItsGate`
