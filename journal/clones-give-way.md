# Clones that give way

## The problem
Thirty clones started on the ten cores of three servers, which had 1,500 writes and 5,000 reads a second over TLS. Over 80% of the requests failed.
An old server needs about 1.6 cores for that, and got 0.3, as did each of the 33 processes. Thread priorities do not reach beyond a guest or a scheduling group.

**The floor.** A clone's start takes some 2.5 s of processor time, so thirty need 15 s of the five cores that the old servers can spare. They have to open later than they do, or the clients pay.

## Options
| Option | Verdict |
|---|---|
| The operator gives clones the lowest share | It ends all failures, and is in the manual. It is not the product's doing. |
| The process lowers its own scheduling group | Not taken. That works only in a lab, and from a terminal it would lower the whole session. |
| Clones confine themselves to a few of the cores | Not built. It would do well in this trial, and little in a guest, which does not know its host's cores. |
| Only fewer turns, one in 25 ms | 81% failed, in an earlier prototype. Compiling, merging and warming took what was saved. |
| **Long rests between turns, and no chores** | Chosen. Applying and compiling follow from the turns, so one rest holds back all three. |

## The rule
A clone rests while its host is crowded: no core is idle and it gets under one, or it waits for its hypervisor longer than it runs. It begins only when a serving mate says that it loses time, so clones that have a host to themselves do not slow each other for nothing.
A reverted server never rests, since the time until it saves a write is what we measure. Neither does a clone with fewer than two serving mates, a member for which writes wait, or one that fetches files. That work is on other threads, and a rest would only break its chain.

## Measured
200,000 entries, with a start-up cache, on a 32-core machine that ran two other trials on its other cores. The variants took turns. There was time for only these four runs.

| | An old server's cores, at 4 to 9 s and at 16 to 21 s | Requests failed | Sign-in p99, worst 5 s | The last clone opened after |
|---|---|---|---|---|
| No giving way | 0.30, 0.31 | 87% | 18.5 s | 13 s |
| Rests of 400 ms | 0.36, 1.07 | 8% | 12.2 s | 15 s |
| **Rests of 1,200 ms** | 0.36, 1.46 | 12% | 9.6 s | 32 s |
| **The same** | 0.74, 1.61 | None | 6.4 s | 28 of them by 27 s |

An earlier form of the rule ran with ten clones on three cores, under a fifth of the load. One run each:

| | An old server's cores | Requests failed | Sign-in p99, worst 5 s | Clones open |
|---|---|---|---|---|
| No giving way | 0.23, 0.21 | 69% | 18.2 s | All after 16 s |
| Rests of 400 ms | 0.24, 0.45 | 1 write | 12.1 s | All after 12 s |
| The same, without waiting for a mate to complain | 0.24, 0.42 | None | 10.7 s | All after 12 s |
| That, with rests of 1,500 ms | 0.28, 0.51 | 6 writes | 6.1 s | 8 after 26 s |
| The lowest share, and no giving way | 0.88, 0.78 | None | 69 ms | None within the trial |

We took the longer rest because only it gives the old servers nearly what they need. The 78 ms in the manual is from the earlier trial of thirty clones with the lowest share.

## What stands in the way
**The target of no failures is missed, and clients still wait for seconds.** We had expected the rests to act within a second. But a clone first has to start a JVM, open its store and link to its mates, which takes 3 s at its share of the cores.
The quick compiler then has a queue, and was a third of a clone's time from 4 to 9 s. A process cannot pause it. So the old servers fall some 8 s behind, and need the rest of the trial to work that off.
A clone would have to wait before it loads anything, when it cannot yet know whether its site needs it.

The rule's half for hypervisors has only a unit test, since our machines' stolen time cannot be set. No trial had a backlog that clones fetch as files, so [their broken chains](bugs/starved-clones-break-their-chain.md) are as they were.
