# Which timers are in `Timing`

`replication` had 82 periods as local constants. We read each with one question: does safety or progress rest on its order against another period?

Safety rests on none of them. Progress rests on twelve, which are now in `LinkTiming` or derived from another period. No default changed.

| Order, now checked | If it is broken |
|---|---|
| A review comes sooner than the longest turn, and that is shorter than a thaw. | An idle server takes its own sleep for a pause, and its patience with dead peers stretches. |
| The longest turn is shorter than the wait for a rescue. | A server that thaws finds all of its mates silent, and proposes to drop them. |
| A disk calls itself slow before it is replaced as a witness. | It is dropped and chosen again by turns. |
| The pause between dials is shorter than the silence that makes a site alone. | One broken connection makes a site save alone. |
| News of a dismissal outlasts a dial and its greeting. | An empty server forgets between two attempts that it was removed. |
| A backlog drains sooner than a queued write gives up. | Writes get busy (51) after every long cut. |
| A patient poll turns to pulling before its ballot gives up. | Under load the ballot starts again before it has pulled anything. |

The last was 4,500 ms in `Poll` against 5,000 in `VoterTiming`, and the simulator varied only the second, down to 3,000. It is now nine tenths of the second.

The rest pace logs, measurements and retries, or trade delay against messages. They stay beside the code that they tune.

A search for methods and messages that nothing uses found only `WantBlocks`, which 0.5.0 still sends. So the module has no dead code to delete.
It grew from 17,300 lines to 24,500: by 1,700 for members and the copy in another site, 1,300 for layers, 1,050 for the owner, and 1,600 for their records and messages.
