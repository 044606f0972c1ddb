# A rename to a rare kanji empties a dynamic group

**Found** by a model that tried odd names on a real server. A unit got a name with a letter beyond U+FFFF, and the URL that followed it showed `%3f%3f` and found nobody.

**Cause.** The LDAP SDK escapes a URL one Java `char` at a time, and such a letter has two.

**Fix.** `UrlNames` escapes the bytes of a changed base or filter itself.

**Test.** `BoundUrlsTest.soIsALetterOfTwoChars`.
