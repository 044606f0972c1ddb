# A removed server got the secret after a reopen

**Found by** a tester, on real servers. 0.8.0 has it too.

**How it showed.** A clone was removed, which made secret 2. The other servers' data went back to before that, and they were reopened with their credentials.
A second removal made secret 3. The clone was switched on with secret 1, and fetched secret 3.

**Cause.** The roster listed the clone again, and a removal's secret named every listed server. Nothing noticed that secret 2 had left it out.

**Fix.** The secret in use outlasts the data, and its certificate says whom it was made for. So a removal passes over a server that does not answer, if the last removal did not name it and no mark shows that it has held that secret since.
An archive's key follows the same rule, since going back also gives up its retirement. A secret from `secret rotate` needs no such rule, because it ends all earlier ones.

**Cost.** A server that joined after the last removal needs a copy by hand if it misses the next one and its mark is absent. That happens if it died before the mark was replicated, or the cluster went back past the mark.
If a server of 0.8.0 gives the rotation its list of servers, none is passed over.

**Tests.** `OwedRotationTest.aServerWhoseRemovalWasGivenUpDoesNotGetTheNextSecret`, and two in `SecretHoldersTest`. The simulator has no secrets, so it could not find this.
