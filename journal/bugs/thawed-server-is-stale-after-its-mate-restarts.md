# A thawed server was stale if its mate had restarted

**Found by.** A model, in testing of sites and leases on unchanged 0.4.0 servers.

**How it showed.** In a site of two, one server was paused while the other saved writes and restarted. At the thaw it accepted an old password and a deleted user.

**Cause.** The new run's lease named none of the old run's writes, and the last resort of pulling from another site began only if every lease was excused.

**Fix.** Under [the rule](../one-rule-for-leases.md), a new run's lease says nothing of the old run. A thawed server catches up with it, the voters and the remote
witnesses.

**Test.** `LaggingReaderHistoriesTest.aThawedServerShowsWhatItsOnlyMateSavedBeforeARestart` and `aSlowServerShowsWhatItsOnlyMateSavedBeforeARestart`.
