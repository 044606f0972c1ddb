# `follow` deletes past `--max-deletes` after its account loses a right

**Found** by a model that tested the cutover against a real OpenLDAP server. The account left the group that reads the people, and a job then changed all 300. `follow` deleted 255 of them in 5 s, with a limit of 20.

**Cause.** Only a comparison counted deletes. News of any kind deleted an entry that could not be read.

**Fix.** News tells a change from a delete. An entry that has changed and cannot be read stays, is looked for every 5 s, and keeps the command out of step. Every delete passes `DeleteLimit`, which [counts over 24 hours](../proof-of-being-in-step.md#absence-is-no-proof-either).

**Tests.** `FollowFaultsTest.whatALostRightHidesIsNeitherDeletedNorErased` and `deletesThatComeAsNewsCountTowardsTheLimit`.
