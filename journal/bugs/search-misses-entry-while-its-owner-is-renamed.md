# A search missed an entry while its owner was renamed

**Found by.** A model, testing clients on real servers with the unreleased bound values.

**How it showed.** `(|(owner=OLD)(owner=NEW))` now and then found nothing.

**Cause.** A rename between the look-ups of the two names left both missing.

**Fix.** A plan and a match are each [made at one moment](../one-moment.md).

**Test.** `OneMomentTest.aSearchFindsAGroupUnderEitherNameOfItsMember`, which takes the same look-ups.
