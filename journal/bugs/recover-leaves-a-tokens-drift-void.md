# `recover` leaves a token's drift void

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** `recover` puts back a token's secret. Its right codes are then refused, if it had a drift.

**Cause.** A drift that is older than the secret does not count. The live drift equals the backup's, so only the secret is written.

**Open.** No fix was tried. `recover` would have to write the drift along with the secret.

**Test.** `known-issues/signin/recover-leaves-a-tokens-drift-void.py`, expected to fail.
