# A revert of a paused server that was starting ended it

**Found by** a model, testing real servers after reading the code.

**How it showed.** The host paused a server just after it had locked its data directory, replaced the directory, and let it go on. The process ended with "no such file or directory".

**Cause.** Only a run with an open store checked whether its files were still in place. Any earlier failure counted as a fault of the set-up.

**Fix.** After any failure, the supervisor checks whether the directory was replaced or the token has changed since the run began. If so, it begins a new run.

**Test.** `FirstStartTest.aDirectoryThatIsReplacedBeforeItsStoreOpensIsOpenedAgain`.
