# A piped import stopped at a late first sign-in

**Found by** a model, trying to break other fixes on real servers.

**How it showed.** An export with `pwdMaxIdle` was piped into the import. Its first `pwdLastSuccess` came after 3,000 accounts, and the import called that entry a late policy. No release has the bug.

**Cause.** The first such value turns the idle limit on, so it asked for a second pass, which a pipe cannot give.

**Fix.** The limit is turned on in the middle of the pass, unless an account past it has been admitted already. Only then is a file read again, or a pipe refused, with the true reason. Blocks are read in parallel, so that account may also lie shortly after the value.

**Test.** `CarriedOverTest.aLateFirstSignInNeedsNoSecondPassIfNoAccountWasIdle`.
