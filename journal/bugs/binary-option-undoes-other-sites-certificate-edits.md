# A write with ;binary undid another site's certificate edits

**Found by** a model, trying to break the fix for spellings on real servers.

**How it showed.** During a cut one site replaced a certificate by value, and the other added one with `;binary`. After the heal the revoked one was back, and its successor lost.

**Cause.** The first write with the option moved the whole attribute to that encoding, as a replace.

**Fix.** An attribute keeps whichever encoding has its values. Only if two servers began it in different encodings does the next write still join them by a replace.

**Test.** `MergingTest.anAddWithTheBinaryOptionKeepsAnotherSitesEdits`
