# Naming a run when a snapshot replays everything

## Problem

A run's name and a new invocation ID were hashes of the token, the address and the kernel's randomness. Under QEMU with
`token = qemu,vmclock`, one snapshot loaded 11 times gave the same invocation ID 4 times and the same run ID 3 times, and
those servers stayed at the gate. VMClock's marker is a counter that is saved with the memory, so every load yields the same
next value, and `loadvm` does not reseed the kernel. The simulator never saw this, as it drew a fresh token and fresh
randomness for every revert. It now has a fault, *memory replay*, that repeats both.

## Options

Only the last was built; the others fail on reasoning.

- *Mix in the clock.* It is saved with the memory too. Its jitter would make a repeat rare, by a margin that nobody can state.
- *Detect a repeat and try again.* Peers do notice most repeats, when they know a later point of the run. But a repeat that has
  grown as long as its twin is noticed by nobody, and a peer then skips its changes.
- *Fetch a nonce, store it, and restart.* Sound, but every revert would open the store twice.
- *Take the TLS handshake's randomness.* It would work with 0.3.0 peers too, but Netty's BoringSSL engine does not export it.
- **Name the run at its first link.** Each greeting carries a nonce. The disk opens and the journal's tail is applied meanwhile,
  so a plain start waits for no extra round trip, and pays one more sync.

## What was not obvious

**A neighbour's nonce may be replayed too**, when a host reverts a whole site. So a suspect does not take the first nonce, but
waits up to 500 ms for a `Hello`, which only a named run sends. One good name thus spreads through the site. Servers that replay
together, and reach nothing else for that long, have nothing new to draw on. Only the detection above guards them, and random
seeds leave that case out.

**The first broken-rule proof failed to fail.** With the nonce taken out, the history still passed: the peers knew a later point
of the repeated run, it became suspect, and its next try drew other randomness. The checker now objects to a repeated name itself.

A peer of 0.3.0 has one nonce for its whole run. Its `Hello` has its durable USN, which an earlier timeline's writes have moved,
so that is mixed in as well. An operator's command on a server with no link names the run from the moment of the command.

## Later: the clock after all

That case [showed on real processes](bugs/servers-that-resume-together-repeat-a-name.md). The clock's jitter is now mixed in beside the nonces.
Its margin still cannot be stated, but it adds to them and replaces nothing.

## Reverts that the token misses

libvirt keeps the generation ID over a revert to a powered-off snapshot. Only servers that had a link to the lost run could
expose that, because the evidence, a position reported durable, was not replicated. A peer's vector is no evidence: client
writes are streamed before they are synced, so a plain power cut also leaves peers ahead of the disk.

Control records are synced first, so one that the disk lacks is proof. Each run now writes a `Presence` before it opens, and
another at most every 10 s while it writes: 32 changes a second at 320 servers, beside 3,000. Rewriting the witness list at each
start would have needed no new record, but costs identity syncs and makes every server work out its links again.
