# Checking writes without stalling the sequencer

**Status:** partly replaced by [A large tree delete as one small change](hiding-a-tree.md).

## The problem
One thread gives every write its USN, and a write must be checked against the shown entries plus the
journal's unapplied tail. At 30,000 writes/s that thread has 33 µs a write for everything, replication
included. A look-up that reaches the disk takes about 330 µs (the starting measurements), and a change
stays in the tail for an fsync on two servers, so a hot group always has edits there.

## Options
1. **Wait whenever the entry has a change in the tail.** A few lines, but a hot key then gets one write
   per round trip: about 1,000/s at best. Ruled out by that arithmetic, not built.
2. **A full overlay**: a second implementation of the directory's reads (names, children, conflicts,
   orphans) that merges in the tail, with every check run on the sequencer. It repeats the hardest logic of
   the store, and leaves the reads on the one thread that must not block. Not built.
3. **Check optimistically elsewhere, validate on the sequencer** (chosen). The network thread notes the
   applied USN, resolves names, checks rights and schema, and builds the edits. It records the keys that
   it relied on: an entry's place, a name, "gained a child", a POSIX number. The sequencer looks those keys
   up in a map of recent changes. There are three outcomes:
   - nothing was touched: stamp and encode;
   - the target's attributes or members were edited: lay the edits over it and check again, at once.
     The first pass remembered each member look-up, and the folded entry is kept between writes, so the
     second pass reads nothing and does not grow with the number in flight;
   - a name or a place changed: start again once that change is shown. These are real races (two adds of
     one name), where the answer has to wait for that moment anyway.

## What the first measurements showed
All on a shared 32-core machine at a load of 25 to 60, three servers on four cores each, 1M entries, 128
clients unless it says otherwise. They are single runs, good for finding faults and not for quoting.

| Work | First version (a57867c) | After |
|---|---|---|
| Password resets, even keys, 192 clients | 22,800/s on 1.7 cores; the check was 44% of the sequencer's Java samples, and that thread used 20% of a core | unchanged |
| One user's attribute | 30,600/s | unchanged |
| Increments of one value | 14,800/s, none lost | unchanged |
| Add and remove in one group of 100,000 | **3,100 edits/s** | 30,600 edits/s |
| `replace` of that group's list, less one member | 860 to 1,460 ms (OpenLDAP 500 to 620) | 390 to 580 ms warm (OpenLDAP then 780 to 1,210) |
| posixAccount adds | 7,600/s, bound by the store's apply thread | unchanged |

- **The hot group** was my wrong guess that "is any member left?" is one cheap seek. Removed members' index
  keys stay until they are tidied, and the listing read each of their records. Now the last member that
  answered the question is remembered per group and checked by one look-up (`MemberHints`).
- **The big replace** resolved 100,000 DNs to keys only to find them unchanged, and would have walked them all
  again on the sequencer if the group was hot. Now it compares bytes with what is shown, once.
- **objectSid was probed for every add**, on the sequencer. It never needed to be: each import makes a new
  domain SID. The uidNumber probe stays there, since the number is not known earlier. Neighbouring numbers
  share index blocks and are prefetched, so only the first number of a new pool can reach the disk.

## A departure from the design
The design has the origin of a name conflict's loser write the mark too. Only a change that frees the name
does so here. The origin's mark would matter when the winner is deleted by a server that has not yet seen the
loser. Without it the loser then takes the plain name, everywhere, as if it had been added after the delete.
The mark could lose that same race anyway, and it needs a background writer on every server.

## What took thought
- **The tail is longer than the unapplied tail.** A change can be applied between the first pass and the
  sequencer's look. So each attempt registers before it reads, and the tail is trimmed only below the oldest.
- **The overlay must not care what the store already holds**, since apply runs concurrently. Stamps make it
  idempotent, and also get a replicated *loser* in the tail right.
- **Versions are per attribute and per value.** One maximum for the entry is simpler, but a group edited
  30,000 times a second would run 29 s ahead of the clock each second, and then beat later edits from elsewhere.
- **An ancestor's rename is no conflict** for a modify or an add. The request was in flight at the same time,
  so it can be ordered first. Only a move depends on all of its new ancestors, because of cycles.
- **Replicated changes are decoded only when a check needs them**, so a server that takes no writes pays for a queue.
- **A tree delete goes in steps of 4,096 entries**, leaves first, so that no change stalls 320 replicas. It is
  not atomic, as in Active Directory. A failure after the first step answers 11, because 51 to 53 promise that nothing was written.

## The check does not bound writes a second
We believed that it did. In a profile of `bench speed WRITES` on the server that took the writes, the first pass was 5.3% of all
samples and the sequencer's part 1.9%; applying was 17%, and the network threads' system calls and wake-ups more than that. Of the
first pass, three fifths went on copying the entry into maps and checking all of it against the schema. A write that only gives new values
to attributes that the entry keeps cannot add a fault, so it now skips both. That is about 3% of the server's work, and below what our
throughput runs can show. A quarter of the pass decodes all of an entry's stamps to find one version, and is left.
