# Losing two of six servers stopped writes for 3 s

**Found by** a model, testing faults on real servers.

**How it showed.** Both witnesses of one server were killed. Every write of the site waited for over 3 s.

**Cause.** That server could show nothing without a witness, and the quorum needed it. It kept each witness for 3 s, even one whose port refused connections.

**Fix.** A server whose witnesses are all gone replaces them at once, if the other members are a quorum (`Witnesses.deserters`). On a busy machine the longest write then took 0.31 s. Frozen witnesses count as gone after 0.4 s of silence, since an idle link pulses only every 0.25 s.

**Test.** `LostMatesHistoriesTest.aSiteOfSixGoesOnWithoutBothWitnessesOfOneServer`.
