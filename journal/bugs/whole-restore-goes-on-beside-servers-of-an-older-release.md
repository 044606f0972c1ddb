# A whole restore went on beside serving servers of an older release

**Found by** a model, reading the code, and then on real servers.

**How it showed.** One of three servers of 0.5.0 was stopped and upgraded. `restore --whole` exited 0 there while the other two served, though it refuses that beside servers of 0.6.0.

**Cause.** It asks each known server whether it serves, and took a greeting of a format that it no longer speaks for a no.

**Fix.** A server that shares the secret but no format counts as serving.

**What is left.** Such servers that are started after the restore still serve. No running server older than the last release is supported, so its script is gone. Only a `Hello` of format 3 would close them, and this release has no code for that format. Keeping the restored server closed while it meets them would not stop them, and they know of no request that closes them for good.

**Test.** `ServingPeersTest`.
