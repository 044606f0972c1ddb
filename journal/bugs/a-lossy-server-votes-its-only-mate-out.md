# A lossy server votes its only mate out

**Found by** a model, in the simulator, with two sites of two and one server that loses a fifth of its packets.

**How it showed.** In 3 of 32 runs, every conditional write failed for the 30 s that were watched, and the sound mate failed plain writes too. Several other runs failed some. With one packet in twenty lost, one write failed in eight runs. No answer was wrong.

**Cause.** The lossy server hears nothing from its mate for a moment, before it has been found to lag, and the voters let it go on alone. The sound server then needs the lossy one's word for every answer. Only the lossy one can add it again, and its polls can fail for 40 s.

**Fix.** None yet. We let a server wait longer to drop a mate if its echoes had just been late. That left 1 such run of the 32, and made others fail more. In a larger site it would also delay the rescue after a real loss of three neighbours. The voters could be asked whether they still hear the mate, which was not tried.

**Test.** None yet. To see it, give a `BusyCluster` of that shape 100 writes a second, call `losePackets(20)` on a server of the owner's site, and try a few seeds.
