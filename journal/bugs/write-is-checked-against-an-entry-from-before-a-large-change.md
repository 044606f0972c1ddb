# A write was checked against an entry from before a large change

**Found by.** A model, testing real servers after reading the code.

**How it showed.** After one modify with 40,000 members, pipelined writes to that group saw its older values. An increment got success and was lost, a false assertion passed, and the delete of a saved value got noSuchAttribute (16).

**Cause.** `PendingEntry` kept the entry with its unapplied edits laid over it, and began again only if the name or the memberships differed. It assumed that every other change reaches it as an edit. Large changes and mounts do not, and neither do the values of a second add or of a rename that loses.

**Fix.** The kept entry is used only while the stored record has the very bytes that it was made from. So a hot entry lays its unapplied edits over the record again after each batch.

**Test.** `TailTest.writesInFlightSeeAnEarlierChangeThatWasTooLargeForTheTail`.
