# An undo leaves out a member that the job's end took out

**Found by** a model, trying to break the rebuilt undo.

**How it shows.** A job gives permanent members an end by mistake, and it comes. The undo exits 0 and says nothing, and they stay out. So it was in 0.7.0.

**Cause.** A server writes the notice that a member has left, so the undo never took it for the author's doing.

**Fix.** `Lapses` makes the notice void for a member that had no end but from void changes. The member returns with the end that it would have had, unless that has passed too. Between the end and its notice, which is about a second, the undo lists the member and exits 1. The test also showed that the history listed such a member as kept by a later replace, because it was still stored. It no longer does.

**Test.** `EndUndoTest.aMemberThatTheJobsEndHasTakenOutReturns`, and the four tests after it.
