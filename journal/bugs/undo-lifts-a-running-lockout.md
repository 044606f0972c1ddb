# `undo` lifts a running lockout

**Found** by a model, testing real servers after reading the code. A job had removed the time of a lockout that was over. The account was then locked out again, and the undo wrote the old time over the new one.

**Cause.** Every lockout had the same weight, whether or not it had ended.

**Fix.** `BarAttributes.lifts` counts an earlier lockout in place of a later one as a lift: see [one definition](../one-definition-of-barred.md).

**Test.** The steps were run again on real servers. No test in the project has two lockouts yet.
