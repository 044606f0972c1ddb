# Memberships ended by a guessed time

**Found by** a model, in reading the code.

**How it showed.** A server that lacks the cluster's time went by the latest clock in reach. If all were slow, an ended member kept her group, and a poll by time missed what arrived meanwhile. If one was fast, she lost it early.

**Fix.** A search, compare or sign-in gets busy (51) if it has to judge an end that no server has saved as come. Only those requests refuse (`Timeless`): the thread that applies changes reads memberships too, and must go on.
A search by a caller with any such membership is refused wherever rights are looked up through groups, even if that group gives none.
Sign-ins were refused so too at first, which stopped every locum in a directory that has one access rule. Now a sign-in waits only for a group that leads to a role or a policy.

The store notes that it has dated a batch by a guess. Until it applies one by the known time, and from then on as of that moment, every changed entry counts as having just arrived, as after a re-seed. So polls repeat entries once, and miss none. The note is stored, since a restart may come first.

**Tests.** Both classes `UnknownTimeTest`, and `PolledMovesTest.aPollByTimeFindsWhatWasDatedByASlowGuess`.
