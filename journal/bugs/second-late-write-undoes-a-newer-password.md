# Four ways past the guard against short freezes

**Found by** a model, trying to break an earlier fix on real servers; three separate tests found the first one.

**How it showed.** After a freeze of 0.6 s an old write still undid a newer one: if an earlier late write shared an attribute with it; if the newer one was made on the same server, or in the next site, while the old one waited for the catch-up; or if it was an add of an account that had been added and deleted meanwhile. The two that need the wait were new with the guard.

**Cause.** The guard judged only the highest version that a write overwrites, excused every write of its own server, dated the write at the end of its wait, and saw nothing that an add overwrites.

**Fix.** It judges each attribute, and for an add the last release of its name. It excuses only a write that the server took earlier. A write that was held back is dated as of when the server took it. Dating it at the thaw would be wrong: it may have been sent later, after a write that it must beat.

**Test.** `LateWritesTest.anEarlierLateWriteHidesNoNewerValue`, and the three tests after it.
