# A reset that waited out a short freeze undid a newer one

**Found by** a model, testing suspected losses on real servers.

**How it showed.** A server was frozen for 0.6 s. A client sent it a reset, gave up without closing, and saved a newer password on another server. The old one won at the thaw.

**Cause.** Only a freeze of a second was noticed, because the answer to one is to refuse every waiting write, which a busy host cannot afford.

**Fix.** From 250 ms, the server catches up and refuses only the waiting writes that another server's write has overtaken (`LateWrites`). See [abandoned writes](../abandoned-writes.md#short-freezes).

**Test.** `LateWritesTest`, `FrozenServerTest.norDoThoseOfAShortFreeze`
