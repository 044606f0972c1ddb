# A removed site opened again

**Found by.** A model, in fault testing of unchanged 0.4.0 servers as separate processes.

**How it showed.** A site's servers were removed, and later powered on. They opened, signed in a deleted user, and acknowledged writes that reached nobody.

**Cause.** Nobody could tell them, as in [the case of one server](removed-server-goes-on-signing-in.md), and most of a site is enough for a plain start.
A server that was told kept it in memory for only 20 s.

**Fix.** The gate dials the voters before it opens, and now finds the notice there. A removal that is heard over a link is stored too.

**Test.** `TrustTest.aServerThatSleptThroughRotationsClosesAndRemembersWhy` and `SuccessionTest`, and
`DismissalHistoriesTest.aServerRemembersItsRemovalAmongPeersThatMissedIt`.
