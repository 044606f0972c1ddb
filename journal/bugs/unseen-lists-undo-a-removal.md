# Unseen witness lists undid a removal

**Found by** a model, reading the code for counters that are raised by a margin. It was shown only in the simulator.

**How it showed.** A server was removed while it was cut off. It wrote over 1,000 witness lists before the heal, and was then a member again.

**Cause.** The removal's version was 1,000 above the last list that its author knew.

**Fix.** Removals are counted in a version's high bits, and lists in its low 32.

**Test.** `LostRunHistoriesTest.aRemovalOutlastsAnyNumberOfListsThatItHadNotSeen`.
