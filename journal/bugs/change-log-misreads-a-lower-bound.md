# The change log misread some lower bounds

**Found by.** A model, testing real servers after reading the code. A tester found more forms.

**How it showed.** With the OID of `changeNumber`, or a negated OR, a search passed over lost numbers in silence. With `(&(changeNumber>=N)(!(changeNumber=N)))`, a fresh number got 4096.

**Cause.** The bounds came from a list of known forms.

**Fix.** The filter is tried next to each number that it names.

**Test.** `ChangeLogSearchTest.everyWayToGoOnStopsAtALostNumberAndNoOther`.
