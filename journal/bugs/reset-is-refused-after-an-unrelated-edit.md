# A reset was refused after an unrelated edit

**Found by** a model, which read a fix and tried to break it on real servers.

**How it showed.** While a job wrote the title of an account, 10 of 12 resets on the help desk page got 409. A request with no `state`, as the page of 0.6.0 sends, got 400.

**Cause.** The write was conditional on the whole entry, and every field of a request was required.

**Fix.** The write is tried up to 20 times, as long as the password and the disable are as the page showed them. So an account that is edited without a pause can still refuse it. A missing `state` is read as empty.

**Test.** `DeskActionsTest.aResetOutlastsAnEditOfAnotherAttribute` and `aRequestMayLeaveOutTheState`.
