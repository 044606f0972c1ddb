# A repair's mount kept intents that were enacted

**Found by** a model, running random seeds in the simulator. No release had the bug.

**How it showed.** In 2 of 5,000 seeds, a damaged server mounted its own layers on a copy. The mount listed control records that its layers had dropped. The ledger ignores an enacted intent, so we know of no effect beyond a larger record.

**Cause.** `SalvagedMount` thinned the control records without the ranges of changes, which are what tells that an intent is enacted.

**Fix.** It thins the mount's whole head.

**Test.** `LayerHistoriesTest.suchARepairLeavesOutTheIntentsThatWereEnacted`.
