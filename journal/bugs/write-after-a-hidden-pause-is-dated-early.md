# A write just after a pause that no clock shows was dated early

**Found by** random seeds, once a model had made them judge dates. Seed 1878 dated a write 2.8 s early. It has not been shown on real servers.

**How it showed.** A server is paused, and both its uptime and its wall clock miss the pause. Its next writes bore a date that was early by the length of the pause, and could lose to an earlier write that it had not seen.

**Cause.** A server keeps the cluster's time against its uptime, and asks each peer for the time only every 2 s.

**Fix.** We had written that there is none, since a witness cannot tell an early date from a delayed change. But the origin can: a confirmation only ever arrives late, so one whose time is *ahead* proves that the origin is behind.
Each confirmation now carries its sender's time, in 6 bytes. On a leap of over 250 ms the origin answers timeLimitExceeded (3) to every write that is still open, and asks its peers for the time at once. A clock that is a tenth slow loses 200 ms between two questions, so it causes no leap.

| Tried or weighed | Outcome |
|---|---|
| Compare with the origin's own time alone | Two neighbours can differ by under a second for a whole cut, and every write of one would then be unknown. So it must also have leapt ahead of that peer's last answer. |
| Take the time from the confirmation | While the time is being set back, two busy servers would raise each other for ever. |
| Only that rule | The new test still failed. The paused server answered a waiting question first, and its peer took the early time, since a step back of under a second needed no evidence. It now needs the same as a longer one. |

**A whole site that is paused.** We had counted this as beyond any rule, since the witnesses have lost the time too. But the other site has not. Only the server with the WAN link saw its confirmation, and passed that on without the time, so its mates acknowledged writes that were early by the whole pause.
A relayed confirmation now carries the sender's time too, or the time that its last leap has shown, if that is later. That second value stands still and is passed on for only 2 s, so two mates cannot raise each other.
Passing on the far site's time as it is would not do: a mate has no earlier answer of that site to compare it with, and would take a steady difference for a leap.

**What no rule can end.** If every server that holds the write has missed the pause, no clock and no message shows it, and the history equals one without a pause. That takes a cluster of one site, or a site that saves alone.
If the paused servers are most of the voters, their clocks are wrong alike, which is a limit of its own.

The other case is a server that starts. In the seeds 71115511 and 72116328 of 0.7.0, a server starts with only the paused one to ask, so there is no second peer whose time it could prefer.
Its own clock is 5 s ahead of what it is told. That is also what it sees when its own clock is wrong, and then it must take its peer's time.
It has three choices, and each is wrong in one of the two histories. Its peer's time dates writes early after a pause. Its own dates them late if its clock is fast, and they then beat later writes. And if it refused writes, the paused peer would have to as well, so one wrong clock would stop a pair.
Its journal's last date plus its uptime would prove the pause in those two seeds. But that date may come from a run that had a fast clock and no cluster time, and it proves nothing about the time while the server was off.

Seed 7601102 of commit bf57c0ce looked the same, in a server that had run for 7 s. It had last asked for the time before it knew the voters, 15 ms after the cluster was founded, so its time came from its site's clocks alone.
Within a second one peer died and the other was cut off, and that one then missed a pause of 2 s. After the heal only it held a measured time, and such a time replaces one that no voters stand behind.
That was a bug and no limit. The server held the readings of the voters' clocks all along, but measured only when a new reading came, up to 2 s later. One without a measured time now also measures when the voters change, which takes no message.
A new server's gate needs most voters, and each link begins with a reading. So it has measured by the time it serves, unless their clocks disagree.
Keeping an unmeasured time while a voter's clock agrees with it was weighed, and not built: a site that starts on fast clocks would then carry the whole cluster with it.

The checker used to excuse every write of a paused server until the cluster had settled. It now does so only if a peer that synced the write was behind or lacked the time.
For a while it excused such a write on any server, so that both seeds passed. A second model took that back: the guarantees excuse no early date after a pause, and the old checker did not excuse the server that starts. Both seeds still fail, and stand for this limit.

**Tests.** `ClockHistoriesTest.noWriteThatAHiddenPauseHasDatedEarlyIsAcknowledged` and `norIsOneOfASiteThatWasPausedAsAWhole`, which `BrokenSilenceRulesTest` shows to fail without their rules. So does `aNewClustersServerDoesNotTakeTheTimeOfAPausedOne`. And `aServerThatStartsWithOnlyAPausedOneToAskTakesItsTime`, which expects the check to fail, for the limit.
