# Follow never settled swapped numbers

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** Two accounts that had swapped their `uidNumber` were refused on every try.

**Cause.** Each write waited for the other's number.

**Fix.** A write of `follow` may give an entry the number of another that came from the old server. An import allows that too, and the old server may keep such a pair for good. A spare number, as for names, was not tried: it settles no lasting pair, and Unix clients would see a number that nobody gave.

**Test.** `FollowTest.numbersAreSwappedAndARefusedOneHoldsUpNothingElse`.

**Cost.** The two share a number between their writes.
