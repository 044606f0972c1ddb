# A write's assertion saw two entries at different moments

**Found by** a model, reading the code. It was then shown in a test on a real store, and not on real servers.

**How it showed.** An assertion asked for a manager's old name and a secretary's new one. The manager was renamed first, so it was never true, but the write was made.

**Cause.** Each value's entry was read when its term was tested.

**Fix.** The assertion is tested again if an entry that it read has changed meanwhile, as that of a compare is.

**Test.** `AssertionMomentTest`.

**Cost.** A write with an assertion decodes its entry once more. It was not timed.
