# Certificates in two encodings lost concurrent edits

**Found by.** A model, in black-box testing of real servers.

**How it showed.** A user had certificates with and without `;binary`. In a cut, one site withdrew one and added one, and the other added a third. The withdrawn one came back, and a saved one was lost.

**Cause.** While an entry had values in both encodings, any edit was written as a replace of them all.

**Fix.** The same as for [a new first name](new-first-name-of-an-attribute-loses-concurrent-edits.md).

**Test.** `OtherNamesTest.editsOfCertificatesInBothEncodingsAllHold`.
