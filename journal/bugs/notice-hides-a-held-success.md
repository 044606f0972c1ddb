# A notice of unavailable hid a success that was held back

**Found by** a tester, who recorded pipelined clients while a server was cut off from its site.

**How it showed.** The server sent its clients away with unavailable (52) while a saved add was still unanswered. libldap gives the notice's code as that add's result, and 52 says that nothing was written.

**Cause.** An earlier refusal waited for the site, and the success waited behind it. The connection asked only whether an update was still running, as [the earlier fix](busy-notice-hides-saved-writes.md) had it.

**Fix.** An update counts until its answer has left. All notices and a clean stop ask that one question.

**Test.** `NoticeTest.soItDoesWhileASuccessIsHeldBehindARefusal`
