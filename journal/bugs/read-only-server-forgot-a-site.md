# A read-only server forgot a site that it had followed

**Found by.** A model, by reading the code of 0.8.0. It was not shown on real servers.

**How it would show.** A read-only server follows a second site, and its configured peer there is removed. It then no longer asks that site, so it can take writes that were saved only there for lost, and go back.

**Cause.** It knew a peer's site only from the present list of servers.

**Fix.** It keeps a peer that has left on its list, for as long as that site has servers.

**Test.** `SourcesTest`.
