# The worst seconds of a revert, and the heap

**Problem.** The worst 5 s of a revert had a sign-in p99 of 21 to 29 ms and a write p99 of 36 to 55. There were four suspects: the survivor that takes the dead
server's sessions, the change of witness, the backlog's source, and the cold server.

## Attribution

We put 3 s between the kill and the start, so that each suspect had seconds of its own, and held a connection open to time its reset. It was none of the four. **Linux
frees a killed process's pages before it closes its sockets.** That took 177 to 250 ms on a busy guest and 120 on an idle one, and all that time clients went on sending to
a dead server. At 1,000 writes a second that is 120 writes in doubt, or 0.8% of five seconds' writes, so the p99 was really the p99.8 of the rest.

On an idle guest, with 3,000 writes and 60,000 reads a second and five reverts of each variant in turn. Each figure is the median of one second's p99, in ms.

| | Sockets close after | The kill's second: sign-in; write | The next, as the server opens | The two after it | Later seconds |
|---|---|---|---|---|---|
| 0.2.0 | 120 | 9; **73** | 8; 18 | 9-10; 17 | 5-7; 8-14 |
| Huge pages | 41 | 9; 18 | 8; 18 | 9-11; 14-21 | 6-9; 11-14 |
| And a young generation of 128 MB | 43 | 10; 24 | 7; 15 | 6-8; 11-16 | 5-7; 8-17 |

The source and the cold server add 2 to 5 ms to a floor of 5 to 7 ms for a sign-in and about 10 for a write. A machine that is reverted by its host resets
no connection at all, so there the clients' timeouts decide; this gain is for crashes and for hosts that kill.

`bench revert` is harsher, since its survivors are 15 s old and have just taken a backlog flat out. Their sign-in p99 is 10 to 14 ms over the whole run. Alternately on an idle guest, its worst 5 s had
sign-in p99s of 39, 20 and 32 ms for 0.2.0 and 19, 26 and 22 at 410d0746, and write p99s of 50, 35 and 51 against 28, 37 and 29. So 10 and 20 ms are still missed there. The longest writes fell from 137-173 ms to 72-82.
The longest sign-ins still take over 200 ms, and we did not find out why.

## The trade-off

These guests give free memory back to their host, so the first touch of a page is a fault in the host too: 4.6 ms for a huge page, and about 2 s for the 630 MB that a replay used. A real
revert is likely to meet the same. Huge pages make it worse, as they come from exactly the large free blocks that were given back. Against that, a large young generation makes pauses
rare, which the lookup p99 at half load wants.

| Heap | Revert, ms | Write p99 in the kill's second, ms | Pauses under load |
|---|---|---|---|
| Huge pages, young up to 600 MB | 2,338 against 1,459 on the busy guest; 1,971 against 1,887 idle | 18 | |
| Small pages, 1.8 GB young, kept small in a catch-up by a pause goal of 10 ms | 1,656 | 83; 146 on the busy guest | 2 to 5 ms, rare |
| Huge pages, the same | 1,575 | 24 | 15 of 32 over 9 ms, on the busy guest; writes' p99 13 to 27 ms while it grew |
| Huge pages, 128 MB young (5a19df66) | 1,557 | 18 | 1 to 3 ms, two or three a second |

The fixed 128 MB was chosen first, before anyone had timed reads under it. In three alternating pairs on an idle guest it gave 142,000, 158,000 and 175,000 searches a second against 187,000, 182,000 and
202,000 with 600 MB, and 52,000, 59,000 and 71,000 sign-ins against 66,000, 78,000 and 87,000. Its pauses explain 2%; the rest is unexplained. So the pause goal replaced it.

We did not build a thread that touches a large heap ahead of use. It would need the heap's address, and every server would hold 15% of its machine from the start.

## A restart into full load

Three new servers, and 30,000 reads and 1,500 writes a second on one of them from the first moment, on the busy guest. The first second's sign-in p99 was 570 to 1,680 ms for 0.2.0 (four runs) and 220 to 860 since (ten runs),
and the queue takes two to seven seconds to drain. So it is better at best. The network threads use 2.4 cores, several times what they will need. They probably share call counters as [the preparers did](cold-replay.md), and
fewer of them cannot be used for a while, because a connection stays on its thread. Letting the compiler out from the first client on, six compiler threads, and calling the compiler after 256 calls and not 2,048
were all within the noise.

## What we had not measured

The 128 MB cap was chosen without timing reads flat out. Against 600 MB, on an idle guest, it then cost 13 to 20%: 158,000 and 175,000 searches a second against 182,000 and 202,000, and
59,000 and 71,000 sign-ins against 78,000 and 87,000. The pauses explain only 2%.
