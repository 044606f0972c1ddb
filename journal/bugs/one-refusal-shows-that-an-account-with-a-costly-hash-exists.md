# One refusal shows that an account with a costly hash exists

**Found by** a model, in black-box testing of real servers.

**How it shows.** One wrong password for such an account takes much longer to refuse than one for an unknown name.

**Cause.** `RefusalTime` follows only the hashes of the last ten minutes, and stops at 1 s.

**Open.** See [the time of a refusal](../refusal-time.md).

**Test.** `known-issues/signin/one-refusal-shows-that-an-account-with-a-costly-hash-exists.py`, expected to fail.
