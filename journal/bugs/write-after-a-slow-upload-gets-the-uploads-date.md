# A write after a slow upload got the upload's date

**Found by** a model, in black-box testing of real servers.

**How it showed.** After a photo that came in over 1,024 pieces, the next write of that connection was refused as overtaken, or lost to an earlier one across a cut.

**Cause.** The pieces filled the connection's list of dates. That was emptied only once the next request had been joined to its last item.

**Fix.** The dates of input that has been taken are dropped before a new one is noted.

**Test.** `InputDatesTest`.
