# A delete misses a URL that was written back under another name

**Found by** a model, trying to break other fixes on real servers.

**How it showed.** During a cut, one site renamed a unit and wrote a group's URLs back. Later the other deleted that unit's URL. After the heal the URL was back. Reading the code showed the same if the first site had added or deleted the unit.

**Cause.** A stored URL is the client's text and the bound names, so writing it again can give it another form. A delete ended only the forms that its server could name.

**Fix.** A delete also removes a key for the URL's bound names and one for its text, which end every earlier form that has either (`UrlRemovals`). The [design](../bound-urls.md#deletes) has the options and the cost.

**Test.** `BoundUrlsTest.aLaterDeleteEndsAUrlThatWasWrittenUnderAnUnseenName`, and those after it.
