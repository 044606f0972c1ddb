# A server that is removed during a cut signs in deleted users

**Found by** a model, reading the manual and the code, and then shown on real servers.

**How it shows.** It answers from its old entries until it hears of its removal.

**Cause.** A site that is cut off must go on serving.

**Open.** No message reaches it, so no rule can tell this from any other cut.

**Test.** `known-issues/reverts/server-that-is-removed-in-a-cut-signs-in-deleted-users.py`, expected to fail.
