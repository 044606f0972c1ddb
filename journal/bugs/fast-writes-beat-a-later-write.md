# Fast writes beat a later write

**Found by.** A model, in testing suspected losses on unchanged 0.4.0 servers.

**How it showed.** After 40,000 pipelined replaces of one attribute in a cut, a password set there beat one set three seconds later in the other site.
All clocks were right.

**Cause.** Each write adds one to a version that counts milliseconds, so over 1,000 a second took it ahead of the clock.

**Fix.** A write waits while its version would lead the clock by 50 to 500 ms. A greater lead comes from a wrong clock, and is not waited for. So one
value takes at most 1,000 writes a second. Two other ways were not built. Finer versions would make every write of format 3 beat any of format 2.
Equal versions, told apart by the rest of the stamp, would break the records of names and removals, which keep only a version.

**Test.** `VersionsTest.manyFastWritesDoNotBeatALaterOne`.
