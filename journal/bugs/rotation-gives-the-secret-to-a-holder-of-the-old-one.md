# A rotation gave the secret to a holder of the old one

**Found by** a model, reading the code and then trying it on real servers.

**How it showed.** A server with no data and a copy of the old secret took the ports of one that was down. It never joined, and got the new secret.

**Cause.** The command checked nothing but the old secret.

**Fix.** Each step is sealed to the key that the server's disk has published, and a server that shows another key stops the rotation before it changes anything. That needs format 5, since a server of 0.6.0 shows none. A holder of the old secret who joins the cluster first is a member, and still gets the new one. The timeline then shows a new disk.

**Test.** `TrustTest.aRotationGivesNothingToAStrangerWithTheOldSecretAtAListedAddress`, `SecretParcelTest.onlyTheServerWhoseKeyWasNamedOpensAStep`
