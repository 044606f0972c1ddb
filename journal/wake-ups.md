# The write path costs wake-ups, not work

## Problem

At 320 servers, each used 0.6 of a core and the write p99 was 169 ms, for no reason that we knew. We profiled a server that only
replicates 3,000 changes a second. The replica, peer and journal threads spent nearly all their time in `futex`, `epoll_wait`,
`send`, `fdatasync` and reading the token, at 50 to 120 µs for each wake-up. Admitting the changes was 3% of the replica's thread.

## What was tried

Eight two-core servers on an idle machine, one run each, for a server with no clients:

| | Wake-ups a second: replica; peer | Cores: replica, peer and journal | Write p99 on the others, ms |
|---|---|---|---|
| A timer for each link (5 or 10 ms) and one for the sync | 1,017; 1,289 | 0.138 | 10.3 |
| One 10 ms beat for all, and no wake-up for changes that would wait for it anyway (kept) | 683; 1,027 | 0.133 | 8.0 |

A third fewer wake-ups saved almost no CPU. The run was worth more for what it acquitted: the store took 0.4 to 0.5 of a core, three
times as much as all of replication, and single applies of 15 to 35 ms were half of the slowest writes. The beat stays because
it is one rule in place of three constants. A question or a reply now pushes its link's stream at once, so that gates and claims do
not wait for it.

With only three servers, each takes 1,000 writes a second, and every write wakes both witnesses. The same threads then take 0.8 of a core.

| Three servers at 3,000 writes/s, two runs each in turn, a shared disk | Cores | Write p99, ms |
|---|---|---|
| Each write goes to both witnesses at once (kept) | 0.82; 0.85 | 69 (a stall of the disk); 3.7 |
| One unconfirmed message for each witness at a time (`4fdca97`) | 0.81; 0.76 | 5.4; 4.6 |

The guess was a saving of a third, since a witness that is syncing cannot start on the next message. It was under a tenth, and
about ten times as many writes waited 5 ms for a witness as in the undisturbed run.

Not built: asking one witness first and the other after 2 ms, which gives up the better of two syncs; and running the replica on
the links' event loop, which we put at 0.15 of a core and which would take decoding off its own thread in a catch-up.

## Wrong guesses

- **A lost witness.** The longest write of `bench witness` was 178 ms, and we blamed the identity file, which the replica's thread
  syncs up to three times when the list changes. Stamping each write's stages showed no slow one at a kill or a list change: the other
  witness already has every write. On the idle machine the longest took 25 ms inside the server, and 64 ms at the client. The client's
  longest are resets in clear text, which first wait for an Argon2id hash.
- **Disk stalls.** On a shared virtual disk, syncs of 50 to 500 ms hit all servers in the same millisecond. No witness can hide
  those, and the local sync is needed anyway. Flushes and compaction are now paced so that a server does not cause its own.
