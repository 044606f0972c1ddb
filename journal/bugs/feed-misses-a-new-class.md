# The feed missed the entries of a new class

**Found by.** A model, testing with real clients.

**How it showed.** A persisting search for a class never sent the entries of a subclass that was defined after it began.

**Cause.** The filter is compiled once, and the cookie said nothing of the schema.

**Fix.** The view's hash covers the added definitions, so a change ends the search and brings the whole result.

**Test.** `FeedTest.aNewSubclassEndsASearchThatPersists`.
