# A member with an option from 0.4.0 was not found

**Found by** a model, reading the code. It was then shown in a test on a real store.

**How it showed.** `(member=DN)` and `(member=*)` missed a `member;lang-de` that 0.4.0 had stored.

**Cause.** It is a plain attribute, and those filters read only the members.

**Fix.** They test such attributes too. A small index lists the entries that have one. A first fix missed substring and extensible filters, and the in-chain rule missed an `owner;lang-de`.

**Test.** `OwnSchemaTest.aMemberWithAnOptionFromAnEarlierReleaseIsFound` and `everyKindOfFilterFindsAValueWithAnOption`.

**Cost.** One more cached lookup for each such search. The index is built in the pass that an upgrade makes anyway.

**Left.** Until that pass ends, an indexed search still misses the value. The alternative was that every sign-in scans the directory meanwhile.
