# Sign-ins of grace count twice at a read-only server

**Found by** a model, in black-box testing of real servers.

**How it shows.** An account with six sign-ins of grace uses three at a read-only server that has its source. That server is then cut off, and refuses the fourth.

**Cause.** The server checks the password itself first, and notes a use in memory. The source then saves the same sign-in with another time, and `GraceSignIns.take` adds both up. With a source this does no harm, since the source decides.

**Open.** Forgetting all of the account's noted uses at a source's verdict would also forget those of an earlier cut, and so give extra sign-ins. The verdict would have to name its one use, through every layer of a sign-in. We did not build that.

**Test.** `known-issues/readonly/grace-sign-ins-count-twice-at-a-read-only-server.py`, expected to fail.
