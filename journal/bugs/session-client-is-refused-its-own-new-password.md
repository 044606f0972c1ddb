# SessionClient was refused its own new password

**Found by** a model, in black-box testing of real servers.

**How it showed.** A session changed its password, and was resumed at a site that lagged. The bind got 49, and no other server was tried.

**Cause.** The bind carried no session control.

**Fix.** It carries one, so such a server waits or says busy.

**Test.** `SessionClientTest.theBindCarriesTheTokenToo`.
