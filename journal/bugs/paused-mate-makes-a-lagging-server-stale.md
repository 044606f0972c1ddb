# A paused mate made a lagging server stale

**Found by** a model, running random seeds in the simulator, and then shown on real servers.

**How it showed.** In seed 10014194 of 0.6.0, a server that had never been paused answered without a change that its site had shown. On real servers it signed a client in with an old password.

**Cause.** A server that was left out took the word of one mate whose own leases were valid. After a pause that no clock shows, they only seem so.

**Fix.** That shortcut is gone, and such a server asks a quorum after each batch of requests. This rests on no clock. It costs one ask for each member where there was one in all, which [slows a server that is short of processors](../rounds-when-processors-are-short.md). We did not measure that again. Having the mate ask a quorum afresh would send as many messages, and add a round trip.

**Test.** `LeaseHistoriesTest.aServerThatIsLeftOutTakesNoWordOfAMateWhosePauseWasHidden`.
