# Live voters were dropped when the third site came back

**Found by** a model, trying to break the fix that keeps voters across a broken line, on nine real servers.

**How it showed.** A line between two of three sites was down, and the third site's only voter was away for 100 s. As it returned, live voters were voted out, and their site then refused every write. 0.4.0 has the same outage.

**Cause.** A voter gives signs of life only while it reaches another site, but the others' silence was counted all along. The first proposal came before the first sign.

**Fix.** The count starts again when a voter regains another site. After a cut, a dead voter is therefore replaced up to a minute later.

**Test.** `WanFailoverHistoriesTest.votersGetTimeToHearOfEachOtherWhenTheThirdSiteReturns`.
