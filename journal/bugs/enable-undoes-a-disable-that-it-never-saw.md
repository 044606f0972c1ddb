# Enable undid a disable that it never saw

**Found by** a model, by using the page in a browser as a help-desk worker would.

**How it showed.** In a cut, one site disabled an account, and the other pressed Enable on it. At the heal the account was enabled.

**Cause.** Enable always wrote the flag anew.

**Fix.** It writes only to lift what the account has, and what the page showed.

**Test.** `DeskActionsTest.enablingAnAccountThatIsNotDisabledWritesNothing` and `anEnableLiftsNoDisableThatThePageDidNotShow`.
