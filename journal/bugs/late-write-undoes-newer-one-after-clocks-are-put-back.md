# A late write undid a newer one after the clocks were put back

**Found by** a model, testing the core on real servers with wrong clocks.

**How it showed.** A password reset waited out a freeze of 0.6 s, and then replaced a newer password that another server had saved.

**Cause.** The server knew its own writes by entry and version. While an entry's versions are ahead of the clock, each write gets one more than it saw, so two servers' writes shared a version.

**Fix.** Attributes, members and names are also judged by their whole stamps, which have the origin.

**Test.** `LateWritesTest.anOwnWriteOfTheSameVersionHidesNoNewerOne`

**Cost.** One more remembered mark for each write, in a table of twice the size.
