# The help desk lists no group that has a person with a UID

**Found by** a model, using the page in a browser.

**How it shows.** A `uniqueMember` has a UID behind Ann's name. Her page lists no such group.

**Cause.** `DeskView.holding` searches for her bare name, and the matching rule tells the two apart.

**Open.** No fix was tried.

**Test.** `known-issues/desk/groups-lack-a-unique-member-with-a-uid.py`, expected to fail.
