# A restart in a cut lifts a read-only server's lockout

**Found by** a model, in black-box testing of real servers.

**How it shows.** Wrong passwords lock an account for an hour at a cut-off read-only server. After a restart there, the right password works at once, and a guesser has all his tries again.

**Cause.** A lockout stays in memory until it is saved in the entry, which a read-only server never does.

**Open.** It needs a file of its own. A lockout names the hash that was guessed at, so that file would have to be erased with the server's passwords, and to be written on a full disk. We did not build that.

**Test.** `known-issues/readonly/restart-in-a-cut-lifts-a-read-only-servers-lockout.py`, expected to fail.
