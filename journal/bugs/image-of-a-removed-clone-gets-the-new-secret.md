# The image of a removed clone gets the new secret

**Found by** a model, reading the manual and the code, and then shown on real servers.

**How it shows.** A clone is removed, and its first image is later started at its original's address. It is given the new secret.

**Cause.** That image is also a snapshot of the original, and a reverted original must get the secret.

**Open.** Nothing tells the two apart. `ratchet secret rotate` ends it. See [the secret after a revert](../secret-after-a-revert.md).

**Test.** `known-issues/reverts/image-of-a-removed-clone-gets-the-new-secret.py`, expected to fail.
