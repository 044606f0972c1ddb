# A disabled account's connection worked again

**Found by** a model, reading the manual (K50).

**How it showed.** A connection that had got (50) and "bind again" was served again as soon as the account was enabled.

**Cause.** Each request was judged by the account's present state alone.

**Fix.** A sign-in ends for good once a request finds the account disabled, locked for good or past its end.

Two cases stayed until [a later fix](connection-outlasts-a-bar.md). A lockout only suspended a connection: anyone can cause one by guessing, and a pool that never binds again would be stopped for good.
A bar that no request met ended nothing: comparing stamps, as the console does, would end every connection of an account whenever a tool writes `nsAccountLock: FALSE` again.
In both, the client's password would sign in anyway.

**Test.** `WithdrawnAccessTest.aSignInThatABarHasStoppedStaysEnded`.
