# A lockout that was saved late outlasted a later reset

**Found by** a model that tested 0.8.0 on real servers, in four runs of five.

**How it showed.** In a partition, a user locked herself out on one side. Two seconds later the other side reset her password. After the heal the new password was refused everywhere.

**Cause.** A lockout waits up to 3 s for news of the other sites before it is saved, and was ordered by the time of that write. The tests of the [two](lockout-outlasts-a-later-reset.md) [earlier](lockout-still-outlasts-a-later-reset.md) fixes saved it at once.

**Fix.** From format 7 on, a lockout's end and its mark have the time of its last guess as their version. `LaterLockout` takes that for its date. Older lockouts have no such mark, and are read as before.

**Test.** `SharedGuessesTest.itIsThenOrderedByItsLastGuess`
