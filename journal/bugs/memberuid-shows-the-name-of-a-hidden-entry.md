# `memberUid` shows the name of a hidden entry

**Found by** a model, reading the manual and the code, and then shown on real servers.

**How it shows.** A rule hides Ann's entry, and anyone can still read `ann` in a group's `memberUid`.

**Cause.** Only values that name an entry are hidden with it. A `memberUid` is text, which may stand for any number of entries.

**Open.** No fix was built. It would need a search by `uid` for every value that is read. A rule on `memberUid` hides them all.

**Test.** `known-issues/signin/memberuid-shows-the-name-of-a-hidden-entry.py`, expected to fail.
