# A proxy reset a principal that gets others' tickets

**Found by** a model, testing real servers after reading the code.

**How it showed.** The help desk could not set the password of an account with `krbAllowedToDelegateTo`, but a proxy that acted for the account could.

**Cause.** The proxy's check was a second copy of the help desk's, without that clause.

**Fix.** Both use [one definition](../who-may-change-a-sign-in.md) of what signing in as an account would gain.

**Test.** `TicketTest.aProxyCannotActForAPrincipalThatGetsOthersTickets`
