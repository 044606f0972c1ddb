# The console of a server at the gate gave up

**Found by** a model, using the console of real servers in a browser.

**How it showed.** Conflicts stayed empty after the server began to serve. The session ended when the peer that had checked it hung, and with no reason if it tried to settle a conflict.

**Cause.** A view whose first request failed was never asked again. A silent peer counted as a refusal, and so did a write by a session that may only look.

**Fix.** The list is asked for with each report. A silent peer gives 503 and a write 409, each with its reason, and the session stays.

**Test.** `ConsoleTest.aServerAtTheGateTakesOnlyThePresentPasswordAndShowsItsOwnRevert`
