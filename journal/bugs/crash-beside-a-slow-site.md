# A crash beside a slow site undid conditional writes

**Found by** a model that tested 0.8.0 on real servers. The manual had it as a limit.

**How it showed.** A server set a counter and crashed before it answered. While a third site had a round trip of 2.4 s, two increments were saved. The server returned, and the counter went back. With a round trip of 2 s, some increments also got (52).

**Cause.** The wave gave a site 1 s to acknowledge it and 1.5 s to show the notice, and was over after 3 s. Without the notice the write stepped at once, below every plain write since.

**Fix.** [The owner waits for a slow site](../waiting-for-a-slow-site.md).

**Test.** `OrderHistoriesTest.andSoItDoesBesideASlowSite`
