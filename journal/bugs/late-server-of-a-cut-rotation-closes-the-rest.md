# A server that died in a rotation closed all others when it returned

**Found by** a model, trying to break an earlier fix on real servers.

**How it showed.** One server put secret 2 to use and lost power. An operator removed another server meanwhile. When the first came back, every other server closed, and no rerun helped.

**Cause.** The removal could not rotate, so it staged secret 3 as a reminder, over the staged secret 2. The returning server's certificate said that 1 had given way to 2, which no other server held any longer.

**Fix.** The reminder leaves a staged secret alone, since that already raises the alarm. A rotation with `--without` can still stage over one, so a server also ignores a notice from a secret with a lower number than its own staged one. The price: a removed server that alone has staged two secrets in vain is not told of its removal by the next rotation.

**Test.** `SuccessionTest.aServerOfARotationThatWasGivenUpClosesNobody`, and `OwedRotationTest.aRemovalLeavesAStagedSecretAlone`.
