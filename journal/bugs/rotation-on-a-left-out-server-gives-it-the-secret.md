# A rotation gave the new secret to the server that it left out

**Found by** a model, as a suspicion that another model then reproduced on real servers.

**How it showed.** `ratchet secret rotate --without s2`, run on s2, stopped half-way, and s2's credentials held the new secret.

**Cause.** A rotation writes each step into the credentials that it runs with, and did not ask whose they are.

**Fix.** It refuses before its first step if it has its credentials from the configuration of a server that it leaves out. The rotation that follows `remove` has the same check. A directory that is named with `--credentials` counts as the operator's own.

**Test.** `TrustTest.anOldImageIsToldWhatItNeedsAndTakesItWithoutARestart`.
