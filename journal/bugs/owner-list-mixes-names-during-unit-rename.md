# A list of owners mixed two names of a unit

**Found by.** A model, testing clients on real servers with the unreleased bound values.

**How it showed.** While a unit was renamed, one answer had owners under both of its names.

**Cause.** Each value was resolved at its own time.

**Fix.** The entry that is sent is [read at one moment](../one-moment.md).

**Test.** `OneMomentTest.aListOfOwnersMixesNoNames`.
