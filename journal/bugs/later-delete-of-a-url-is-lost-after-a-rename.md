# A later delete of a URL is lost after a rename

**Found** by a model that read how URLs are stored, and tried it on real servers. During a cut, one site wrote a group's imported URLs back. The other renamed a unit and deleted its URL. After the heal the URL was back.

**Cause.** A stored URL is the client's text and the bound names, so one URL has a form for each name that its entries have had. A delete ended only the forms that its server held or showed.

**Fix.** At first the delete of a plain URL also ended the form that this text gets when it is written back. That [missed other forms](delete-misses-a-url-written-back-under-another-name.md), and the [keys](../bound-urls.md#deletes) that end them all have replaced it.

**Test.** `BoundUrlsTest.soIsAPlainOneThatAnotherServerHasWrittenBack`.
