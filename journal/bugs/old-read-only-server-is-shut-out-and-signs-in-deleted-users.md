# A read-only server of the last release was shut out, and signed in deleted users

**Found by** a model, in black-box testing of real servers.

**How it shows.** The full servers are upgraded first. The read-only server is then refused, acts as if cut off, and signs in leavers until its `offline-limit`.

**Cause.** The move to a new format does not wait for read-only servers, and a source refuses one that cannot read its format.

**Fix.** A permit records the newest format that its holder reads, and the move waits until every permit that may be in use names the new one. [Running beside one release](../one-release-back.md) has the options.

**What is left.** A read-only server that is reverted to the old release after the move is still refused.

**Test.** `PermitsTest`, and `scripts/check-upgrade`, which upgrades one read-only server first and one last.
