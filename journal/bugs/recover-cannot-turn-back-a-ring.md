# Recover could not turn back a ring whose number an outsider shares

**Found by** a model, taking fixes out to see their tests fail. It was shown in a test on a real store, and not on real servers.

**How it showed.** Three groups held each other's numbers, and a fourth shared one of them, as after a cut. The ring was refused half way, and two of the three were left with one number.

**Cause.** The outsider that had stopped the ring also stopped the write that turns it back. `RecoverValuesTest.aRingThatIsRefusedLeavesNoNumberShared` passes without that write, since the command never sends its ring.

**Fix.** That write may share the number with an entry that has not changed since the ring began.

**Test.** `RenumberingTest`.

**Left.** If a client takes the freed number, or writes to the outsider, just while the ring turns, two of the ring still keep one number. The command then reports a number as taken. This was read in the code, and not tried.
