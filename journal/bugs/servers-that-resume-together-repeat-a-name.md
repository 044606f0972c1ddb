# Servers that resumed together repeated a run's name

**Found by** a model, reading the design (K26), and then on real servers.

**How it showed.** Two servers were started four times from the same disks, with the same new token, and with `/dev/zero` mounted over their random devices.
The second's disk was slow to open. The first took the same run name and invocation ID all four times. Peers skip the changes of a run whose name they know.

The first try, with no slow disk, gave four different names. `Entropy.reseed` mixes the nanosecond clock into the generator behind a greeting's nonce, but only once the disk is open.

**Cause.** All that went into the name was replayed, the neighbour's nonce too.

**Fix.** A run's randomness is read a byte at a time, each with a reading of the nanosecond clock. The same four starts then gave four names.
A machine that also replays its timing exactly, such as a deterministic emulator, still depends on its peers' nonces. The simulator keeps to that harder case.

**Test.** `EntropyTest`. The trial above needs root and `strace`, and is not among the tests.

**Cost.** 64 small reads, two or three times in a run.
