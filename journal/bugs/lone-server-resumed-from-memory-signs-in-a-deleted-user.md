# A lone server that was resumed from memory signed in a deleted user

**Found by** a model, reading the code, and then shown on real servers.

**How it showed.** A site's only server was resumed from a memory snapshot under its old token, with its line down. Until the line came back, it signed in a user whom its own site had since deleted.

**Cause.** In a larger site the leases run out during the pause. The only member of a site needs no lease.

**Fix.** Its right to answer now lasts one second from each turn, by either clock. After a longer gap it asks what a plain start asks, and says busy meanwhile. The answers expose any other run. Its clients stay connected.

Ending the run would have been simpler, but would drop all clients at every snapshot. The 300 ms after which a server counts as thawed would be safer, but an ordinary stall can last that long. Neither was built.

**Cost.** If such a server is paused or stalls for a second, or its clock jumps that far forward, while it is cut off, it answers nothing until the heal or `ratchet open-for-reads`. With its line up, reads wait for one poll of the voters.
A snapshot that is resumed within a second, or with no clock showing the gap, is still missed. So is one in a cluster of just two servers, each of which reads alone.

**Tests.** `LostRunHistoriesTest.aLoneServerThatIsResumedUnderItsOldTokenAnswersOnlyOnceItHasAsked` and `aLoneServerThatWasOnlyPausedGoesOnInTheSameRun`.
