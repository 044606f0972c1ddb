# Saved in two sites

**Status:** partly replaced by [When a site saves alone](saving-alone.md).

## The problem

Both witnesses sat in the writer's site. Reverting a site of five under load, with the WAN up, lost 48 acknowledged writes and brought
back 7 deleted entries. Hospitals put a site on one hypervisor or one array, so this is an ordinary fault and not a double one.

Three things had to hold at once: a copy in another site before the acknowledgement, each change crossing each WAN link about once,
and no server of a reverted site opening without that copy.

## Options

| Option | Finding |
|---|---|
| Acknowledge in the site, as 0.3.0 does (commit 2e25cff) | The loser. Fast, and loses writes. Figures below. |
| Give every server a witness in another site | Not built. A journal is causal, so each of 23 servers would send its witness all that the witness might lack: up to 23 crossings. |
| Let a remote server keep only the writer's own changes, out of order | Not built. One more crossing for each change, which is 2.0 with two sites, and a second kind of log. |
| Flood a vector of off-site heads, and check each change's origin against it | Not built. The core cannot tell from a run which site it was in, and a catch-up would have to remember every change. |
| **Pass the confirmation back along the streams that carried the change** | Built. No new data crosses the WAN. |

A server that holds a neighbour's journal up to x, within its own journal up to p, tells the neighbour "x is off site" once p is. The
server with the WAN link starts the chain from its remote peer's ordinary acknowledgement. Nobody needs to know where the link is: the
neighbour that confirmed last is taken to be the way out.

## Whom a reverted site asks

With only the chain, 22 of 10,000 seeds failed the new checker: the remote server had the write, the voters did not yet, and the site
opened. So the ends of WAN links are listed in a replicated record, and a confirmation counts only from a listed server.

- The list needs a voter *outside* the site as well as a majority. With two sites, three of five voters are in one of them.
- Lists have no version. Each retires, by stamp, the lists that its author had seen. A version number could be outbid by a lost run's list.
- Only a server whose whole site may be lost asks them. Otherwise one dead remote server would block every revert in the site.
- The next choice of parent is listed in advance, so that a failover needs no voters.

## What went wrong on the way

- **Asking the voters with the gate's poll** made them pull from the asker. After a heal that fetched the backlog again: 1.22 to 1.49
  crossings over six simulated seeds, where 0.3.0 has 0.98 to 1.01. Delaying the question until the link had drained was the first
  guess, and was not enough. Voters now wait until the tree brings them the list: 0.98 to 1.02.
- **Every server made its own trip to the WAN link**, to have its own journal position confirmed. In the simulator that costs
  nothing. On separate machines at 1,500 writes a second in each site it put readers tens of milliseconds behind the writer. Now a change
  that came from a neighbour is off site when that neighbour's journal is. Its gain was measured only together with two changes to the
  [leases](read-leases.md).
- **Session tokens named a position that no other site knew.** After a site's loss every change was there, and the token was refused for
  ever. The simulator missed it, because it dropped sessions after overlapping losses; the black-box audit found it. One cure was to let a
  later run of the same address vouch for the token, but that answers with older data when the write is really gone. The token now also
  carries the position that the remote witness confirmed, which is exact. Its first version reused the check for a server's own tokens, which counts a batch that is still
  being written; one seed in 12,000 then read backward at the server that the position names.
- **A heal between slow servers stalled writes for 410 to 445 ms** in five of six simulated seeds (0.3.0: 190 or 300). A server applied its
  whole tail as one batch, and its neighbour took the wait for a deadlock and admitted more. Batches of half the tail gave 204 to 253 ms.
  Keeping a spare witness from pulling the backlog over the WAN, tried first, changed nothing there. A longer wait before breaking a
  standstill then gave 150 to 222 ms in six of eight seeds, and 288 and 352 in the other two. Those had two causes: a backlog counted as late before any of it had arrived, and a new
  link's round trip counted as a second until credit had timed it. With both mended, the eight seeds gave 150 to 251 ms.

## Figures

Two sites of 23 three-core machines, 40 ms apart, 200,000 entries, StartTLS, 14,000 reads a second in each site. Single runs. The
machines' network runs through tunnels on their own cores: a bare round trip inside a site had a median of 1.3 to 5 ms and a p99 of 5 to 16.
Ranges are over the three load machines.

| | In the site (0.3.0) | Two sites, with leases |
|---|---|---|
| Write median; p99, at 215 writes a second in each site | 7 to 11; 16 to 27 ms | 67 to 70; 95 to 102 ms |
| The same at 1,500 | 9 to 12; 18 to 68 ms | 98 to 111; 152 to 178 ms |
| Writes a second from 3,000 sessions | 40,900 | 9,700 |
| Acknowledged writes lost over 16 whole-site reverts and 4 whole-site power cuts, at 3,000 writes a second | not run | 0 of 1,287,381 |

After the change to the tail's size in [admission.md](admission.md), the same machines saved 13,300 writes a second from 4,500 sessions, with a median of about 240 ms.
The servers' three cores were then full, and the tunnels took about 0.65 of a core on each. In the simulator, where CPU is free, 46 servers at 3,000 writes a second give a
median of 50.5 ms and a p99 of 55.8, and each write crosses the WAN once. So what is left is CPU and hops, not the protocol's round trips.

A reverted site of 23 served again 1.2 to 3.3 s after its processes started. The first power cut of each site came within a minute of a
revert whose copied files had never been synced, so most servers found them damaged and copied a peer, in 15 to 38 s.

Write p99 in the second after a fault, at 215 writes a second and about 950 more from a probe, against about 100 ms at rest:

| Fault | p99 of that second |
|---|---|
| Kill; kill of the hub's root | 124; 121 ms |
| Revert | 142 ms |
| Freeze of the other site's first server | 217 ms |
| Freeze in the site | The sessions on the frozen server wait for its thaw, which hides the rest. |

The target of one round trip plus 20 ms is met in the simulator (40 to 50 ms) and missed here. A write makes about eight one-way hops
inside the site and waits for the slowest of 23 servers, each hop through two tunnels. [write-rounds.md](write-rounds.md) has the floor for these machines, and what was done next.

## Tokens from a site that is cut off

A token outlives its site through its off-site point. A cut-off site goes on adding control records, such as witness lists, so its tokens had no such point even when it had saved
no write. If the site was then lost, a session that had only read there got busy for ever. Our first answer was wrong: commit 320e0b8 widened the checker's excuse to any read in a
cut-off site, which hid 14 of 830 verdicts. Review caught that. The checker is back as it was, and the point now has to cover only the last write that the store was given.

One seed in a million, 821507, still failed this way. Its server restarted during the cut, and the point was kept only in memory. Now a journal batch records the point whenever it covers
every client write, and the next write clears it. A busy server is never in that state, so it pays nothing, and a quiet one writes one small batch for each write. Asking a neighbour
for the point would have needed no new record, but fails when the whole site loses power, which is the likely way to restart during a cut. What remains is a crash
between a write's confirmation and the next sync. Closing that would put an fsync before every write is shown, to spare a session a busy.

## A site that forgets who its remote witness is

Seed 339666 (at "Describe the flat tree of a calm site, and its pauses") has two of three voters in one site. The third loses power for long enough to be replaced, by a clone that also becomes the
site's remote witness. The site is then reverted to before all that, just as the old voter returns and the clone is cut off. Everybody in reach agrees that the old voter is the one to ask,
so the site opens without a write that only the clone holds. The write arrives at the heal.

We found no cure that is worth its price. Nobody in reach knows that the clone exists. Refusing to replace the last outside voter would leave the site cut off until an operator came, saving its
writes in one site instead of two. So `guarantees.md` states the limit, and the checker is unchanged and still calls such a history a failure.

Seed 991820 is the same story with the clone in reach. The site does not know it, and opens on the old voter's word a few milliseconds before it learns better.
