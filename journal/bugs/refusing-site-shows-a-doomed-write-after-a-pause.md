# Refusing site shows a doomed write after a pause

**Found by.** A model found it, testing the fix for held-back writes on real server processes.

**How it showed.** With `when-cut-off = refuse`, a cut caught a delete, which got (3). Its server was paused for under a second while a client
read on another. Both then showed the delete, and the site's revert undid it.

**Cause.** A writer announced each write to its site at once, with a mark. When it fell silent, the others took the mark of the held-back write for a
sign that they lacked an acknowledged one, and showed it in order to answer again. A catch-up that had no such sign could also count as behind for one turn.

**Fix.** A refusing site marks a write only once it is off site, which is when it may be acknowledged. That costs up to one more trip within the site.
Only a catch-up with a sign of being behind may show a held-back write.

A server that thaws and finds a mate silent still shows such writes, because that mate may have acknowledged them during the pause.

**Test.** `StrictSiteHistoriesTest.aPauseOfTheWriterShowsNothingThatNeverLeftTheSite`, in sites of two, three and four.
