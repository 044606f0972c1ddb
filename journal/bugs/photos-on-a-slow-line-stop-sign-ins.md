# Photos on a slow line stop sign-ins

**Found by.** A model found it, testing the fix for slow lines on real server processes.

**How it showed.** While photos crossed a WAN of 1 Mbit/s, sign-ins on the server that took them got busy (51).

**Cause.** Another server's small write left the site ahead of the photos, but lay behind them in this server's journal. The writer found this server late,
and acknowledged the write without it. This server could then answer nothing until the photos had crossed.

**Fix.** A server that waits only for a WAN link that moves says so to the writer, every 50 ms, and is not late. The small write waits for the photos,
as it would have a moment later. To show the photos early was the other choice, and would have shown writes that one site can lose.

That was not enough in a site of three. The third server showed the small write, and named it in its lease to a reader that had been idle. A reader now
disregards what a third server names of a writer whose own lease it needs anyway.

A server that was already left out for another reason can still be caught behind photos in this way.

**Test.** `SlowLineHistoriesTest`. It failed without either part.

**Cost.** While the small write waits, its own server shows it and the other does not. That can last for seconds, where 125 ms are promised.

A history in `TwoSitesHistoriesTest` had such a small write saved before its cut. That write now waits, so the history cuts after 0.3 s and then requires it to succeed.
Its other assertions are unchanged, which a second reader confirmed.
