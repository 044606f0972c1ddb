# The mutant of the new owner's wait was caught only by chance

**Found by.** CI.

**How it showed.** With the wait for the old owner's lease taken out, no checker failed any more.

**Cause.** The story cut the owner off at one moment. Its lease lasts 2 s, and a successor claims only after over 1.2 s, so the two overlapped by little. Changes to the timing of other messages closed that gap. We did not find out which one did.

**Fix.** The story is played as before, and twice more with an owner that goes on renewing through a third site for 0.6 and 1.1 s after its successor has lost it.

**Test.** `BrokenOwnerRulesTest`.
