# A new first name in a cut merged two single values

**Found by.** A model, in black-box testing of real servers.

**How it showed.** In a cut, one site gave a single-valued attribute a new first name, and both replaced an entry's value. After the heal the entry had both.

**Cause.** The record had one value under each name, and reading united them without a look at their stamps.

**Fix.** Of a single-valued attribute, the later write shows. Nothing stored changes, so a server of 0.6.0 has the same record, and shows both values until it is upgraded. A multi-valued attribute still shows the values of both replaces, and a delete under the former name misses a value under the new one. The record cannot tell those from two attributes that a definition has made one, where hiding either would lose data.

**Test.** `OtherNamesTest.theLaterSingleValueWinsUnderEitherName`.
