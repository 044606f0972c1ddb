# Unclear answers in a race without a fault (open)

**Found by** the simulator, with `order` on 1a96fcac, in three of about 20,000 seeds. A model traced them.

**How it shows.** A race has no fault of its own, and fails with "with no fault, no clear answer". The order of writes held in all three.

| Seed | Answer | Cause |
|---|---|---|
| 440008489 | A read got busy (51). | The owner had been reverted 16 s earlier, in the race before, and had left a notice open. Back at its gate, it put an old write under that notice in doubt. The next conditional write brought a new claim, whose first record made that write count as passed. The read was waiting just then. |
| 440014676 | The same. | The same, 7 s after the revert, when all three servers of that site still had the write in doubt. |
| 440010172 | Two conditional writes got timeLimitExceeded (3). | The clocks were up to 700 ms apart, and the cluster was 12 s old. The owner took a peer's time for a leap of its own while the writes were under way, so [`confirm-with-time`](../../docs/safety-rules.md) applied. |

The simulator's reads rest on every entry. On a real server, the first two would refuse only reads that rest on the old write.

**Not tried.** A new owner could report which of the inherited intents were lifts, so that an open notice alone passes nothing. The checker is unchanged, and such seeds fail.

**Test.** None. The seeds replay only on that commit.
