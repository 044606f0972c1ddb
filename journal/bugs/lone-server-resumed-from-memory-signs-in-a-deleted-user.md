# A lone server that was resumed from memory signed in a deleted user

**Found by** a model, reading the code, and then shown on real servers.

**How it showed.** A site's only server was resumed from a memory snapshot under its old token, with its line down. Until the line came back, it signed in a user whom its own site had since deleted.

**Cause.** In a larger site the leases run out during the pause. The only member of a site needs no lease.

**Fix.** Its right to answer now lasts one second from each turn, by either clock. After a longer gap it asks what a plain start asks, and says busy meanwhile. The answers expose any other run. Its clients stay connected.

Ending the run would have been simpler, but would drop all clients at every snapshot. The 300 ms after which a server counts as thawed would be safer, but an ordinary stall can last that long. Neither was built.

**Cost.** If such a server is paused or stalls for a second, or its clock jumps that far forward, while it is cut off, it answers nothing until the heal or `ratchet open-for-reads`. With its line up, reads wait for one poll of the voters.

## A start became quicker than the second

**How it showed.** The same script failed again, in about half of its runs. On three busy cores it passed six times in six, with pauses of 1.6 to 3.0 s. So the cause below is shown in the simulator, and only inferred for those failures.

**Cause.** The second stood for the least time in which another run can start and save a write, and nothing enforced that. Once starts were faster, a process could be stopped, a copy could start and delete a user, and the first could be resumed, all within the second.

**Fix.** A site's only member stays at its gate until its run is a second old. So if another run has served at that address, the pause was long enough to be checked. A pause at the gate now counts too, since a snapshot from there holds answers that are as old.

| Weighed | Why not |
|---|---|
| A shorter limit, such as 300 ms | It is a race with the next gain in start-up, and ordinary stalls would close a clinic in a cut. |
| Wait only if the token has not changed | Some token sources see a restored disk and miss resumed memory. |
| Show each change only a second after it arrives | That also covers a run that goes on after its own snapshot, and is the only rule that does so and still answers in a cut. But each write there would take a second. |

**Cost.** Such a server saves its first write no sooner than a second after a start or a revert. On those cores its run served after 1,000 ms, and not 338 to 369. A site with more members does not wait.

**What is still missed.** A snapshot whose own run went on, and that is resumed within a second. One whose clocks do not show the gap. And one in a cluster of just two servers, each of which reads alone.

**Tests.** In `LostRunHistoriesTest`: `aLoneServerThatIsResumedUnderItsOldTokenAnswersOnlyOnceItHasAsked`, `noStartIsQuickEnoughForALoneServerToSleepThrough` and `aLoneServerThatIsResumedAtItsGateAsksAgainToo`, which `BrokenCopyRulesTest` shows to fail without their rules. And `aLoneServerThatWasOnlyPausedGoesOnInTheSameRun`.
