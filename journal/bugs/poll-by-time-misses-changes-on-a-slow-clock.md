# A poll by time missed changes on a server whose clock was behind

**Found by** a model, testing real servers with wrong clocks.

**How it showed.** A server's clock was an hour behind, and its peers corrected the dates of its writes. A poll there by `modifyTimestamp` missed a change that came after a cut, and a group that had lost a member. 0.4.0 does the same.

**Cause.** The store dated each arrival by the machine's own clock.

**Fix.** It uses the [agreed clock](../agreed-clock.md) too. What arrives in a start, before two peers have told their time, is [still dated by the machine's](poll-by-time-misses-a-start-on-a-slow-clock.md).

**Test.** `SlowClockPollTest`. At first it passed without the fix: it polled for the last hour, in which the group had been added.
