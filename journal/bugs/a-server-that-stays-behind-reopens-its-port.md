# A server that stays behind keeps its port open

**Found by.** A model, by reading. A tester then showed it on a server whose network carried no more than the site wrote.

**How it showed.** The server stayed several seconds behind, and gave every sign-in busy (51) after 2 s. Its port stayed open or opened every few seconds, and `/ready` often said 200.

**Cause.** The time behind began anew whenever the server reached its old floors, although the next grant blocked it again. So it measured one floor's wait.

**Fix.** The time runs from when floors block the server or a request waits for leases. It ends only when the server has a valid lease, or shows all that was common a second ago. That is half of a request's time, because a request may wait for two floors in a row. It also covers a server whose grants themselves come seconds late.

**Cost.** A server that stays between one and two seconds behind could answer some requests. It now closes too, and its clients go to servers that answer all.

**Why the simulator missed it.** Its sick servers stood still or recovered. None moved exactly as fast as the writes.

**Test.** `CannotServeTest.aServerThatStaysBehindStaysClosedUntilItHasCaughtUp`.
