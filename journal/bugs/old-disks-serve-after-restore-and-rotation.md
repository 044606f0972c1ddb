# Old disks served after a restore and a rotation

**Found by.** A model, in fault testing of unchanged 0.4.0 servers as separate processes.

**How it showed.** After a break-in, one site was restored and the secret rotated. The other site booted with its old disks, and signed the intruder in.

**Cause.** An epoch shows only in a greeting, and the new secret ended each handshake before it.

**Fix.** As for [a removed server](removed-server-goes-on-signing-in.md): they close on proof that their secret was replaced.

**Test.** `TrustTest.aServerThatSleptThroughRotationsClosesAndRemembersWhy` and `SuccessionTest`.
