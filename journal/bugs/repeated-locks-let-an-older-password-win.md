# Repeated locks let an older password win

**Found by.** A model, in black-box testing of real servers.

**How it showed.** A permanent lock was written 100 times. In a cut, one site unlocked the account and reset its password, and the other reset it two seconds later. The earlier password won.

**Cause.** Each permanent lock takes its version a second further, and a change had one version. So all that was written with the lock, or over it, led the clock too.

**Fix.** Where the lock needs a version ahead of the clock, only its own edit gets that (`LockVersion`). A lockout or its lift no longer takes the change above the lock's version either. Bounding the lead would not do, since a lock must still beat the lifts that it has not seen.

**Test.** `RepeatedLocksTest`.
