# Long WAN link flaps and stalls writes

**Found by.** A model found it, testing the core on real server processes. 0.4.0 counted as cut off instead.

**How it showed.** On a line of 600 ms, pauses of 0.3 s at one end made small writes take 5 to 15 s in both sites.

**Cause.** A new parent had 450 ms to begin its frequent pulses, which take a round trip to ask for. So each was dropped as frozen before it had confirmed anything.

**Fix.** A question follows the request, and pulses are expected only once it is answered. See [long lines](../long-lines.md), also for three more bugs of this kind.
In the simulator the longest write after such a pause fell from 23 s to under 1 s.

**Test.** `LongLineHistoriesTest.aShortPauseDoesNotSendTheLinkRoundTheFarSite`, and the other histories of that class.

**Cost.** One question and answer for each takeover. A new parent that freezes before it answers is left after 450 ms of silence.
