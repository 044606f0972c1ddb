# Round trips between a revert and a saved write

## Problem

On separate machines the gate and the first pool are part of the main number, and every step that involves the voters
crosses the WAN. `ratchet simulate scale revert` gives a server no CPU time, so it shows exactly that part. With 40 ms between sites:

| Step | Round trips before | After |
|---|---|---|
| Dial and hello | 2 | 2 |
| The round of answers | 1, and 1 more if the catch-up took over 2 s or brought news | 1 |
| The new list, on a majority of voters | 3: the question, the voter's pull, our pull of what it held | 1 |
| The first pool | 5: three as above, then two for asking again | 1 |

| 56 servers in 7 sites, 3,000 writes/s, 12,000 changes behind | A change is saved, ms | An add is saved, ms |
|---|---|---|
| Before | 251 | 447 |
| After | 173 | 214 |
| Before, one of five voters frozen | 2,121 | 2,322 |
| After, the same | 175 | 220 |

## What changed

- **The site comes first.** The rounds begin once a serving server of the site has been pulled to its tail. The WAN links
  are made meanwhile, but nothing is asked on them. The first round is then short and brings no news, so it counts. It also
  stops a backlog under the bulk threshold from arriving from every voter at once: 30 clones drew 5,060 old changes over
  the WAN in `WanTest`, and now none.
- **The server and the voters follow each other** for up to a second. A list or claim is then already on its way when the
  question is, and the voter's journal arrives behind its reply. It is only for the gate. For every claim it would add, on paper, 5%
  to all WAN traffic.
- **The claim is written with the list.** The voters' first answers come while the server is still at its gate. It counts itself, and asks
  again, only once it serves, so the ballot is one that slow messages could have produced before.
- **A suspect does not wait for spare voters.** It has its majority, which is what safety rests on. It still waits up to 2 s for
  a linked server that lists it, but only 100 ms for one that it cannot dial. Clones list their elders, so a discarded
  clone would otherwise cost every revert of its neighbours 2 s for an hour. A plain start waits as before, because those
  servers are all that can tell it of a silent revert.

## Not built

A voter could reply with the USN at which it *journaled* the question's subject, and not its present end. That removes our
trailing pull with no following at all, and the order in its journal seems to be all that the argument needs. But it weakens
"every later proposal that an answering voter knows" to "knew", and we did not want to trade a rule for 40 ms.

## What it did to two histories

Two scripted histories needed a voter that answers a gate and learns nothing from it. Voters now pull from a server at
its gate, so one history ended safely by another route, and the other's broken rule went unnoticed, which `BrokenRulesTest`
reported. Both now give that voter a nearly full disk for the moment.

## Sessions that move

A token that is not covered was fetched in waves 20 ms apart, so a session that needed a new link waited for the second wave. A dead
server's witnesses were asked only after 100 ms. The limit is now on each peer, and a run that is known to be over is not waited
for. In a simulated site of 12 the wait fell from 23 to 2 ms, and after a kill from 101 to 2 ms. After a freeze it is still 101 ms.
