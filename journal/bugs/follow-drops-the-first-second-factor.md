# `follow` drops the first second factor

**Found by** a model that tested the cutover and the import against real servers.

**How it showed.** An account got the first token of the old server, and still signed in at Ratchet with the password alone.

**Cause.** A copy left out every attribute that the schema lacked.

**Fix.** `MirroredDefinitions` gives stand-ins to those that a sign-in reads, and hides them as an import does.

**Test.** `MirroredSignInsTest.theFirstSecondFactorArrivesAndIsHidden`.
