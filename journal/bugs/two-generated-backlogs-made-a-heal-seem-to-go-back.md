# Two generated backlogs made a heal seem to go back

**Found by** a model, in the rig's heal with `--own-backlog`. The fault was the generator's, and the servers were right.

**How it showed.** `Forward only` failed: a session read password 50612 at version 1799572305225044, after 1799572334986616.

**Cause.** A backlog labels each password with the time at which a client would have reset it, at 3,000 changes a second. Its stamps all lie at the moment when it was made.
So a long backlog that is made after a short one wins every key, but mostly has the lower labels.

The run's files were gone. A backlog follows from its size and one time, so we tried every microsecond of the seven seconds in question. Each label fitted exactly one, and each backlog then had one reset of that user.

| Backlog | Label, ms | Stamp, ms |
|---|---|---|
| The healing site's, of 150,000 | …334,986 | …353,197 |
| The other site's, of 400,000 | …305,225 | …357,058 |

The session had gone from the earlier stamp to the later, as it must.

**Fix.** `bench backlog --before N` dates a backlog wholly before the next one, and the rig uses it. The check is unchanged. Before, it would also have missed a real step back on such a key.
Labels that equal the stamps would have done too, but they have fewer random bits, and would have made every measured layer smaller.

**Test.** `BacklogOutcomeTest.aBacklogDatedBeforeAnotherLosesEachPasswordByStampAndByVersion`
