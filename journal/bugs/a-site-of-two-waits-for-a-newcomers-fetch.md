# A site of two waited for a newcomer's fetch

**Found by** the simulator, with the seed 410005047 on 28bb17a7. A model traced it.

**How it showed.** One server of a site of two had mounted a backlog and dropped the other from the roster. The other then fetched the layers from it. The first saved no write until that fetch had ended, and never again if the other's disk hung in it.

**Cause.** The other was serving and heard, so the first proposed at once to take it back. A roster of two needs both, and writes need every open proposal's quorum. But a server that lacks mounted changes takes no later ones, so it could not hold the proposal. A proposal is withdrawn only when too few servers are in reach, and this one was.

**Fix.** A server that is not on the roster, and says that it fetches layers, does not count as in reach of a proposal. One that needs it is so not made, or is withdrawn. Members still count, since in a heal they all fetch, and go on taking each other's changes.

**Not chosen.** The fetching server could call itself slow once a mate has been ahead for 40 s, as it does when a mate waits for it. That would have ended only the hang, and only after that time.

**Test.** `SickHoldersTest.aSiteOfTwoSavesWhileItsDroppedMemberFetchesWhatItMissed`
