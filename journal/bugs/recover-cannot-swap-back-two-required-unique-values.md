# `recover` cannot swap back two unique values that a class requires

**Found by** a model, reading the manual and the code, and then shown on real servers.

**How it shows.** Two entries have swapped such values since the backup. `recover` exits 1, and they stay swapped.

**Cause.** It frees a unique value by taking it from its holder first, which the class forbids.

**Open.** No fix was built. A stand-in value would do, but [one that stays](undo-leaves-an-account-deleted-whose-number-it-frees.md) after a failed step is worse than this refusal.

**Test.** `known-issues/recovery/recover-cannot-swap-back-two-required-unique-values.py`, expected to fail.
