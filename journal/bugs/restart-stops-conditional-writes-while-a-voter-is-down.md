# A restart stops conditional writes while a voter is down

**Found by** a model, in black-box testing of real servers.

**How it shows.** One of three servers is dead, and another restarts. Conditional writes are refused until the third is back or removed.

**Cause.** The restarted voter cannot prove that it has forgotten no vote for another owner.

**Open.** [One owner](../one-owner.md#why-a-restart-still-stops-conditional-writes-while-one-of-three-voters-is-down) says why we know no safe fix.

**Test.** `known-issues/leases/restart-stops-conditional-writes-while-a-voter-is-down.py`, expected to fail.
