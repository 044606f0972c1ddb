# A proposed list of members waits for ever for a server that hangs

**Found by.** The simulator, with the seed 91306515 on 4d9e2021.

**How it showed.** In a site of two, the sound server saved no write for as long as its mate hung.

**Cause.** It had proposed a list with both, just before the mate stopped serving. The mate was still heard, so the proposal seemed as if it could pass, and was never withdrawn. A server makes no other proposal while one is open, so it could not drop the mate.

**Fix.** A proposal is also withdrawn once it has named, for 400 ms, a server that its proposer would no longer choose. That seed passes on the old commit with this change alone.

**Still open.** The seed 91303485 on that commit still fails. There the hung server is the site's only member, and its mate's proposal to replace it had not settled after 19 s. We did not find out why.

**Test.** `HungDiskHistoriesTest.aListThatWaitsForAServerWhoseDiskHangsIsWithdrawn`.
