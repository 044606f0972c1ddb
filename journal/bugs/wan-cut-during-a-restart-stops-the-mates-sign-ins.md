# A WAN cut during a restart stops the mate's sign-ins

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** In a site of two, one server was stopped, the WAN failed, and that server started again and saved a write. Its mate then answered every request with busy (51) while the cut lasted.
The status said that no witness was in reach, though it listed one, and that the site refused writes.

**Cause.** The mate had taken witnesses in the other site. Its new list counts only once one of those, or most voters, hold it. Until then it shows nothing new, and it may not answer without a write that its site has acknowledged.

**Fixed: a WAN that fails in the first minute of the stop.** The stopped server [stays on its mate's list](../absent-mate.md) for that long, and may then return at any time.
The cost is that a mate which is reverted in that minute waits for it.

**Fixed: the status.** It says what a new witness needs in order to count, and no longer speaks for the whole site. `DiagnosisTest.aServerWithoutAWitnessDoesNotSpeakForItsSite` shows that.

**Not fixed: a WAN that fails later in the stop.** None of these was built for it.

| Way | What it needs |
|---|---|
| [Partners](../two-site-remedies-that-lost.md#any-two-servers-of-a-split-site-save) | More than was built: a pact ends when one of the two stops. |
| In a site of two, keep the stopped mate on the witness list for ever | A reverted server would wait for a mate that died long ago, until an operator removes it. |
| Let the mate show the write | After a revert it could open without a write that it had shown. |
| Let the other server refuse writes meanwhile | Reads would go on, but the cut-off site would save nothing. |

**Test.** `SmallSiteHistoriesTest` for the first minute. The script of that name in `known-issues/` now stops the server for 63 s, where it was 4 s.
