# A stall or a new panel at a WAN cut holds up a server's reads (fixed)

**Found by.** A model that read [the panel's](../a-panel-grants-short-leases.md) rules, and then forced both cases in the simulator. It was never released.

**How it shows.** A cut catches a write in a server's journal, and behind it lies a change that has crossed. The server stalls for 25 ms, or a member of the panel dies. Its reads then wait until the site saves alone.

**Cause.** It can show nothing past its write. A hold that has lapsed is followed by a new floor, and so is a referral to a new panel. Both floors name the change that it cannot show.

**Fix.** A short hold no longer lapses while the grantor's journal has an unshown change of the holder. It then ends as a long one does, when the holder is named late. A server whose journal stands still for the WAN goes on naming the panel that it has.

Letting no hold lapse until the other site has confirmed something newer would have covered more. But it adds the WAN's round trip to every stall.

**What is left.** A server in that state still waits if it stalls for long enough to be named late, as in 0.7.0, or if it loses two of its panel. By the code, so does one that stalls between stamping the write and sending it.
Real servers have shown such a wait. In a site of five with pauses of 12 to 150 ms and three starved servers, one server said busy for 4 s in one of two cuts.

**Test.** `CaughtWriteHistoriesTest`.
