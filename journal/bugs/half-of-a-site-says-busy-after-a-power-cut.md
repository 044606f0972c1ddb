# Half of a site says busy after a power cut

**Found by** a model, in black-box testing of real servers.

**How it shows.** All servers lose power, and one of a site of two stays down. The other says busy (51), though it reaches most voters.

**Cause.** Nothing shows that the restarted voter has not forgotten a vote by which the missing server went on alone.

**A limit.** [Waits that no rule ends](../waits-that-no-rule-ends.md) has the attempts.

**Test.** `known-issues/leases/half-of-a-site-says-busy-after-a-power-cut.py`, expected to fail.
