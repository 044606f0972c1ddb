# A killed fork could not be run again

**Found by** a model, testing the operator's commands.

**How it showed.** The second run said that the directory already holds a cluster's credentials.

**Cause.** The secret was written first, and its presence is what protects real credentials.

**Fix.** The secret is written last, and whole or not at all. Until then no credentials open a copy that has changed its cluster. Each run that is cut short may leave an unused authority behind.

**Test.** `GuardsTest.aForkThatWasCutShortCanBeRunAgain`.
