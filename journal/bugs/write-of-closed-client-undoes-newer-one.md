# The write of a client that had closed undid a newer one

**Found by** a model, testing suspected losses on real servers.

**How it showed.** A client pipelined a reset and 3,000 edits to a server that was frozen for 0.6 s, closed, and saved a newer password elsewhere. The old one won at the thaw.

**Cause.** The close lay behind more input than the server's socket takes, so it had not left the client's machine. And the freeze was too short to be noticed.

**Fix.** The same as for [a client that stays](reset-after-short-freeze-undoes-newer-one.md). A close that has not arrived still cannot be seen, so the edits that nothing has overtaken may be made.

**Test.** `LateWritesTest`, `FrozenServerTest.norDoThoseOfAShortFreeze`
