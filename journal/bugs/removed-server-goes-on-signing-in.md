# A removed server went on signing users in

**Found by.** A model, in fault testing of unchanged 0.4.0 servers as separate processes.

**How it showed.** A server hung, was removed, and woke. It signed in a deleted user for good.

**Cause.** A server heard of its removal only over a link, and the removal rotates the secret that a link needs. The lab hid this,
because its servers shared one credentials directory.

**Fix.** The new certificate carries [a notice that the old secret can verify](../rotating-the-secret.md#telling-those-who-were-left-out).
The server stores it, and stays closed until it has the new secret.

**Test.** `TrustTest.aServerThatSleptThroughRotationsClosesAndRemembersWhy` and `SuccessionTest`.
