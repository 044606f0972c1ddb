# Numbers could repeat after whole restores

**Found by** a model, [working out the margins](../whole-restores.md#pools) of a restore.

**How it showed.** It was not seen on real servers. The windows of two restores of one backup overlap in about 2% of cases, and one restore skips only 50M numbers.

**Cause.** A restore knew only its backup.

**Fix.** Each server notes the claimed pools, and the next two windows, among its credentials. A restore on that host skips them too, so a second restore costs up to 1.6% of the numbers more. A note that would take half of all is ignored, or weekly rehearsals would use them up.

Placing the window by the date was weighed. The range has only 122 windows, so a pace that parts two restores a minute apart comes round in two hours, and the chance is the same again.
A restore on a new host, on one with read-only credentials, or on one that was long away, has the old odds.

**Test.** `RestoredStartTest.aSecondWholeRestoreSkipsEveryPoolThatTheFirstCouldClaim`
