# A restart that mended a fast clock hid changes from a poll

**Found by** a model, testing real servers after reading a fix. No release had it.

**How it showed.** A read-only server's machine was an hour fast. It crashed, and came back with a right clock. A poll by time missed a change from just before the crash.

**Cause.** It took the saved hour off its clock [before it opened its copy](new-copy-is-dated-by-the-machines-clock.md), and so dated the steps that it applied again an hour early.

**Fix.** A start opens the copy by the later of the machine's clock and the resumed one. If that is too late, polls only get those entries again. A switch of copies has just saved its lead, and uses it as it is.

**Test.** `FollowerGateTest.aCopyIsNeverOpenedWithAnEarlyTime`. We ran the steps above on real servers too.
