# A test waited for a thread that missed its interrupt

**Found by** the test suite on an overloaded machine, and traced by a model.

**How it showed.** `ReadinessTest` passed its checks, and then timed out in its clean-up.

**Cause.** Its one interrupt of the admin thread was taken by a tick's work. The thread dump showed that thread asleep again. A real server never interrupts it.

**Fix.** The test interrupts until the thread has ended.

**Test.** `ReadinessTest`.
