# Follow said "In step" after a whole restore, or with its server frozen

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** The cluster was taken back to a backup in a quiet minute, and a leaver signed in while the command said "In step". A second script, `follow-says-in-step-while-its-server-is-frozen`, froze its server.

**Cause.** Nothing asked whether the server answered, and still held what it had been given.

**Fix.** The session token is presented every 2 s, and another thread takes "In step" back.

**Test.** `FollowTest.aLostWriteOrAFrozenServerEndsBeingInStep`
