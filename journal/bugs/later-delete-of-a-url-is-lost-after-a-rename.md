# A later delete of a URL is lost after a rename

**Found** by a model that read how URLs are stored, and tried it on real servers. During a cut, one site wrote a group's imported URLs back. The other renamed a unit and deleted its URL. After the heal the URL was back.

**Cause.** A stored URL is the client's text and the bound names, so one URL has a form for each name that its entries have had. A delete ended only the forms that its server held or showed.

**Fix, in part.** The delete of a plain URL, from an import or an earlier release, also ends the form that this text gets when it is written back. A bound one has that form already.

**Test.** `BoundUrlsTest.soIsAPlainOneThatAnotherServerHasWrittenBack`.

**Still open** (`delete-misses-a-url-written-back-under-another-name`). The delete misses a URL that was written back under a name which its server neither stores in the URL nor shows. These were tried on paper.

| Option | Why not |
|---|---|
| Store only the bound names | The URL would no longer show as it was written, so a client could not delete the value that it added. |
| At a read, let a removal end earlier values that show alike | A unit that takes a deleted one's name would lose its own URL. |
| The same by bound names | This is exact, but for two URLs that differ only in spelling. It also needs a real removal before the first is condensed, as DN values have. It is the one to build. |
| Let URLs follow no rename | Then any rename empties a group, with no cut. That is worse. |
