# A read-only server of 0.6.0 is shut out, and signs in deleted users

**Found by** a model, in black-box testing of real servers.

**How it shows.** The full servers are upgraded first. The read-only server is then refused, acts as if cut off, and signs in leavers until its `offline-limit`.

**Cause.** The move to a new format does not wait for read-only servers, and a source refuses one that cannot read its format.

**Open.** No fix was built. The changelog says to upgrade read-only servers first.

**Test.** `known-issues/readonly/old-read-only-server-is-shut-out-and-signs-in-deleted-users.py`, expected to fail.
