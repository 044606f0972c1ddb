# A long former name closed a server that caught up by layers

**Found by.** A model, testing real servers after reading the code.

**How it showed.** After a group with a long name was deleted, a server that had missed 12,000 adds failed in its mount with an `ArrayIndexOutOfBoundsException`, at every try.

**Cause.** The buffer that also [closed every server after a large group](large-group-after-a-long-former-name-closes-every-server.md).

**Fix.** The same.

**Test.** `MountTest.aLargeChangeIsAppliedAfterALongNameWasGivenUp`.
