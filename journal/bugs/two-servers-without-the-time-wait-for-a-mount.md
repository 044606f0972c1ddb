# Two servers without the time wait for a mount

**Found by** the simulator, with the seed 71031850. A model traced it. The removed server's image in that seed was only a disk that was behind.

**How it showed.** Two servers stayed closed for good, and said that they were catching up. Their clocks differed by 1.2 s. One had lost power before its store had kept a mount, and the other was behind that mount.

**Cause.** A store [waits for the time](../without-the-time.md), or for its gate's answers. Two clocks that disagree give no time, and the other server could give no answer that counts until it had caught up.
For that it needed the mount's layers. A run offers its own mounts before it applies them, but those of an earlier run only from its store. The wait for the time is new since 0.6.0.

**Fix.** The store also starts once a peer has asked for layers. The time is the first question on each link, so that peer's clock has been heard, and the changes are dated by the later of the two.
A date is too early only if both clocks are slow, as it already was if two slow clocks agreed.

**Test.** `LayerHistoriesTest.aServerWithoutTheTimeSuppliesAMountThatItsStoreHadYetToKeep`.
