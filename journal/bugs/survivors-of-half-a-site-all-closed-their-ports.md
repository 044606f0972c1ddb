# When half of a site died, every survivor closed its port

**Found by** a model, in the simulator, before any release closed ports.

**How it showed.** Every other server of a site of four or six died under 100 writes a second, as when one of two rooms fails. After 1.6 to 2 s all survivors sent their clients away, for up to 0.9 s. With two neighbours of four lost, none did.

**Cause.** Each survivor had lost both witnesses. The rescue itself was done in 0.3 s, but a server goes by the new list only once it shows the writes before it, and it shows nothing without a witness.
`Witnesses.deserters` replaces lost witnesses at once, but asked that they be members and that the others be a quorum. Before the rescue the others were no quorum, and after it the lost ones were no members. So the full 3 s passed.

**Fix.** The lost witnesses need only be of this site. None of the same eight runs then closed a port. A longer wait before closing would have hidden the stall, and broken the promise that a cut-off server's clients move within 3 s.

**Test.** `CannotServeTest.survivorsThatLoseBothWitnessesStayOpenThroughARescue`.
