# A backup of a server that was behind lacked saved writes

**Found by** a model, testing the operator's tools on real servers with a full disk.

**How it showed.** One server's disk was full, so it took no changes and refused LDAP reads. The nightly `backup` and `export` picked it, exited 0, and lacked 100 new users and a delete. 0.4.0 does the same.

**Cause.** Every other read of the admin port waits until the server shows what its site has acknowledged. These two did not, and the command took the first server that served.

**Fix.** Both wait like any read, and fail if the server stays behind. Commands prefer a server that keeps up. A model that tried to break this [filled every disk of one site](backup-of-a-full-site-lacks-saved-writes.md).

**Test.** `FullDiskCopyTest`.
