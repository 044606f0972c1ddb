# Damage: keep what is sound, and give up the rest only for a copy that covers it

## The problem

0.3.0 had one answer to damage that ended a run: set the whole state aside, and seed an empty disk from anyone. Damage that
only failed a read had no answer at all. One flipped bit showed both faults. In a table it was served as failed sign-ins, and
copied into backups and seeds. In an old journal segment it cost a sound store, and 50,000 of 60,000 saved entries.

## What we built

Any finding ends the run and leaves a note in the state. Before the next run `Repair` reads all the files, whatever the finding
said, since a bad disk seldom stops at one. There are three outcomes.

1. **The store is sound, and it and the summary are past the journal's damage.** The damage counts as a trim. The sound parts are
   linked into a new state, which one rename puts in use, so a crash needs no thought. With 60,000 entries this took 0.6 s.
2. **Anything else.** The state stays in place. The server runs as an empty disk that can read it, and grafts its journal onto a
   copy. `Salvage` refuses a copy that lacks anything that the disk had shown.
3. **Nobody has a sound copy.** Servers splice the tables that they share. This helps only until compaction has rewritten them,
   so the general way out is a backup on one server, onto which the others graft their journals.

Outcome 1 needs the summary to keep up with the store. It used to come by a count of changes, so a small directory had none.
It now follows every flush of a serving server, and a clean stop.

| Not built | Why |
|---|---|
| Refill a damaged segment from a peer | Each journal has its own order, and batches carry vector entries that no peer has. |
| Correct single bits from the CRC | It mends the test's fault, and not a lost sector. |
| Wait for the voters before this trim, as for any other | The peer that must agree may be the one that needs the lost part. The price: if a damaged server drops changes that only it holds, while the others have trimmed some that it lacks, neither can seed the other. No simulated history has reached that. |
| Keep the identity over a replaced store | The server may have lost confirmations, and syncing clients must start over anyway. |

## What "covers" means when the journal has a hole

Demanding every change that the disk ever held would strand a server whose damaged batch was never confirmed: nobody has it.
So the demand is for what was *shown*, and the evidence comes from four places.

- The summary, with each origin's first change after the hole, gives the exact heads at the hole.
- Without one, a change that has its origin's USN here too proves that both journals held the same changes before it. A copy that
  holds it holds the hole.
- Every journal takes each change once, so a USN is a count. A copy must reach the store's.
- Our first rule stopped there, and would have given up the writes of the last ten seconds, which the store had not flushed.
  The journal's sightings of peers' durable USNs now raise the count.

The counts are necessary and not sufficient. What they miss, the suspect's gate fetches from the witnesses. If those are lost too, the
server [keeps its files](bugs/repair-gives-up-writes-that-it-had-shown.md).

The simulator's first failure was the rule at work: one server was reverted while the only other holder of a write was damaged,
and the damaged one waited for good. Its operator now empties such a disk, but only after overlapping losses.

One seed in 30,000 then left a server waiting for good after single losses. We had taken the store's USN for what was shown, but
behind the gate a store also applies what nobody has confirmed. The store now notes its USN as it opens, and drops the note when it
serves. The journal could not say this: the evidence that a run served may lie in the hole.

## Checking a copy

The receiver checks, because a 0.3.0 source does not. We first read each table back with RocksDB's block checksums ("Find damage,
stop serving, and repair it without losing what is sound"). On 1,001 MB of tables, one thread, a busy machine:

| Reading back | Wall, s | CPU, s |
|---|---|---|
| From the page cache | 0.75, 0.76 | 0.74, 0.76 |
| From the disk | 1.3, 1.4 | 0.85, 0.90 |
| The same, reading 4 MB ahead | 2.1 | 1.5 |
| Direct | 2.1 | 1.0 |
| Direct, 4 MB ahead | 1.9, 1.9 | 0.84, 0.93 |

A large copy is written past the page cache at the disk's speed, so this would have added about 15 s of CPU and 17 GB of reads to a
21 s revert. RocksDB can instead keep each file's CRC-32C in its manifest, and the receiver now takes that CRC as the bytes pass. Only a
table that has no CRC, or fails it, is read back. We have not timed the 22 GB revert again.

The scrub once read through the page cache, and [missed damage](bugs/scrub-misses-damage-under-the-page-cache.md) under cached pages.

## A mended journal that nobody can continue

Seed 521565 (at "Format the imports") cuts two clones off. They save writes, the rest trim their journals, and then one clone finds its journal damaged at the instant that the other is reverted.
The mended server counts the damaged part as trimmed, so its writes exist only in its store. Neither side's copy covers the other, and the server stays closed. Nothing wrong is shown, and the
writes can be exported. A cure would be a sweep in both directions that merges two stores with no journal between them. We did not build it for two faults at one instant. `guarantees.md` gives the
way out, and the checker still calls it a failure.
