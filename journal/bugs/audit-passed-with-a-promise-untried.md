# The audit passed with a promise untried

**Found by** a model, by reading the code.

**How it showed.** A promise with nothing to judge was printed as "not tried", and the run exited 0.

**Cause.** Only findings counted as failure.

**Fix.** An untried promise fails the run.

**Test.** None forces it. `audit/run --short` must try every promise to pass.
