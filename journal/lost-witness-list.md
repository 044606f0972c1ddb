# A witness list that only a clone kept

**Status:** partly replaced by [The gate asks a group of the site](gate-asks-the-site.md).

**Problem.** The simulator three times reported a new invocation ID in a plain restart, after a snapshot caught a witness
list that a power cut then took from the disk. That was read as a false alarm and excused. Asking what happens if the
server does *not* meet the clone gave a real history:

1. G lists A and F. It journals a list of A and E. A snapshot catches that unsynced, and G loses power.
2. G restarts under the old list, and saves a write that only F confirms.
3. A clone of the snapshot spreads the lost list, which is now the newest for G's address.
4. G is reverted while F is out of reach. Its gate asks A, E and the voters, and opens without the write.

The write is not lost, but the address shows older data than it had. Random seeds never reported this: it needs four
faults in order, one of them within a sync. `aListThatOnlyACloneKeptDoesNotMisleadTheGate` scripts it.

**Options.** Only the last was built.

- *A suspect also asks the list before the newest.* A witness is usually dropped because it is dead, so reverts would wait
  for an operator.
- *Store the version about to be written, and on finding it missing rewrite the list before the voters.* It is the most
  exact, but changes the identity's format and adds a third kind of start.
- *Store "suspect" from before the list is journaled until it is synced* (chosen). A start within that time passes a
  suspect's gate under its old invocation ID, and so rewrites the list two versions on, before a majority of voters. It
  costs up to two more identity saves for each change of list. A crash in that one sync, while a witness is dead for
  good, needs an operator.

**Lesson.** An excuse in a checker is a claim that the state is harmless, and needs its own test. This one also hid a
second rule: with control records streamed before their sync, 2,000 seeds still passed. Narrowed to lists that a clone
held at its start, it fails 3 of them.
