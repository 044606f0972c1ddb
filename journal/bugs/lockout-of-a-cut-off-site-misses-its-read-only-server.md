# The lockout of a cut-off site misses its read-only server

**Found by** a model, in black-box testing of real servers.

**How it shows.** A site with `when-cut-off = refuse` is cut off, and wrong passwords lock an account there. Its read-only server still has a source, and takes the right password until the heal.

**Cause.** A read-only server hears of a lockout only through the entry, and such a site saves nothing. The source refuses each sign-in that is reported to it, but nobody waits for that answer.

**Open.** The refusal could leave the account's later sign-ins to the source. But a lucky guess would still work once, which is what a lockout is for. A real fix sends unsaved lockouts with each poll, which is a new message.

**Test.** `known-issues/readonly/lockout-of-a-cut-off-site-misses-its-read-only-server.py`, expected to fail.
