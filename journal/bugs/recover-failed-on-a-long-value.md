# Recover failed on a long memberURL

**Found by.** A tester, on real servers.

**How it showed.** `recover` of a group with a `memberURL` of over 37,500 bytes ended with "the request is not JSON of the expected form".

**Cause.** The value, in Base64, was a name in the request's JSON, and the reader takes names of 50,000 characters.

**Fix.** A longer value is keyed by its hash.

**Test.** `UndoTest.aLongValueTravelsWithItsStoredForm`.
