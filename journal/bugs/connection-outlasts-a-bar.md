# A connection worked again after a lockout, or a disable that it had not met

**Found by** a model, reading the manual (K50). Tests on a real store then showed it, also for a delete that was undone.

**Cause.** A sign-in [ended only if a request met the bar](disabled-accounts-connection-works-again.md), and never for a lockout.

**Fix.** At format 3 a write that bars an account also stamps `ratchetBarMark`, which has no value. A sign-in ends when that stamp or the account's deletes have moved on.
A connection that has had its (50), and goes on when a bind would work, is closed.

| Option | Why not |
|---|---|
| Compare the bars' own stamps, as the console does. | A tool that writes `nsAccountLock: FALSE` every night would end every connection. |
| Watch the changes as they are applied. | A disable and an enable can arrive merged, after a cut. |
| Answer (50) for ever. | Many pools never bind again, so twenty guesses would stop an application for good. |
| Close at the first request. | A client that binds again on (50), as the manual says, would lose its connection. |

None of those four was built. At first the mark [was set too often](follow-ends-connections-for-a-lockout-that-is-over.md), and [could be lost](connection-outlasts-a-disable-in-another-site.md).

**Test.** `WithdrawnAccessTest.aLockoutEndsIt`, `aBarThatNoRequestMetEndsIt` and the three after it, and `EndedSignInTest`.

**Cost.** One more stamp in each account that was barred. An idle pooled connection fails two requests after a lockout: one with (50), and the one that closes it.
A lockout that a cut-off server never saves leaves no mark, so a connection that was idle throughout outlasts it.
