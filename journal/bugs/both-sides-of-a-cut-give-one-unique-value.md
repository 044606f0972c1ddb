# Two entries got one unique value, with or without a cut

**Found by** models, on real servers.

**How it showed.** In a partition, each site gave one `mail` to another person. With no partition at all, one voter down and another restarted, most racing pairs of adds both succeeded.

**Cause.** A server that took the owner for lost checked by itself, so that a cut-off site could go on adding people. It took the owner for lost whenever the *vouched* voters made no majority, and also after its own freeze.
A delete and add did without the owner after any refusal, and a grace login was given whatever the owner had answered.

**Fix.** A write of a unique value needs the owner, unless every rule on that attribute has `ratchetCheckAlone: TRUE`. Numbers that the server assigns come from its own pool, and so still do without.
The writes that may do without need a real partition: most voters are out of reach, or they could take over and still hear the owner. The server must have watched that for 5 s without a gap. A grace login that the owner has not counted gets busy (51).

An add whose only unique value is in its DN now goes to the owner too. It had been plain.

**Test.** `OwnerRouteTest`, for each kind of write. `OwnersReachHistoriesTest.norWhileOneVoterIsDownAndAnotherHasRestarted` and `norAfterAFreeze`. `UniqueValuesTest`, on real servers.

**Cost.** Without the owner, such writes and all undeletes get (52). While the voters are in reach and can choose no owner, so does a delete and add, and sign-ins with a one-time code or a grace login get (51).
