# What sign-ins wait for when a server dies

**Problem.** Through a revert and a kill behind the manual's HAProxy, sign-in p99 in the worst 5 s was 108 to 154 ms. The target is 20. We suspected the dead server's lease, which holds up the site's round for 125 ms.

**Method.** A patched generator noted, for each sign-in of over 10 ms, how long it had waited for a free session, whether it had moved, and its longest request. It also timed each reconnection.
There were five runs on 16 reserved cores of a machine whose other cores were full. Even seconds without a fault often had a p99 of over 20 ms there.

**The roofline.** At 1,500 sign-ins a second, the target lets 75 be slow. A third of the requests go to the dead server, so its clients must be served elsewhere within 150 ms, and nobody else may wait.

| At each fault | Sign-ins | What they waited for |
|---|---|---|
| Sent to the dead server | 12 to 49 | Linux frees a process's memory before it closes its sockets, which took about 100 ms. Then two handshakes and a bind. |
| Had a request held for over 40 ms | 2 to 37, and 70 once | Mostly the round. With Zipf keys, some of the busiest users' entries are always in flight. |
| Due in the next 200 ms | 200 or more | A free session, for 20 to 130 ms. |

So the lease is the smaller part by itself, and we found no sign that an untouched entry's read waits. The tail is the clients' pool of 192 sessions.
A third are reconnecting, a held lookup takes up a session too, and the rest are slowed by some 230 handshakes at once.

## What changed
- The session client slept for 50 ms whenever all its addresses had failed. With a balancer's one address, that was after every lost connection. It now tries once more at once.
  The generator uses the same rule, and its median reconnection fell from 106 to 123 ms to between 65 and 82. Other clients gain nothing from this.
- [A revert cut its server's clients off twice](bugs/warming-up-cut-clients-off.md). The second time is gone.

**Neither showed in the p99 here.** The worst 5 s had 219 and 119 ms with both, and 82 without. That build also [raised replication's threads for good](overload.md#measured-again-and-the-mates), which slows reads and has been undone.

## What stands between
| Option | Verdict |
|---|---|
| End a lease when its holder's link closes | Unsafe. A closed link does not prove that the holder has stopped answering. |
| Answer from the last state that the whole site shows | It would free the held sessions, but the store keeps one version of an entry. |
| Have the sockets closed before the memory is freed | Not built. It helps only when a process is killed. A machine that is reverted resets no connection. |
| A larger pool in the benchmark | It would lower the figure and change nothing in the product. |

## Beside 0.5.0 on a quiet machine

In three alternating runs of `bench/serving failover` at 626065f1, sign-in p99 in the worst 5 s was 69, 92 and 59 ms, against 53, 66 and 70 for 0.5.0. No sign-in or lookup failed.
0.5.0 gave two wrong answers in one run, and 0.6.0 none. An earlier set of runs, on a starved host with two benchmarks at once, had collapsed for both, and more so for 0.6.0. That is not traced.
