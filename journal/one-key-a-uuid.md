# One entry for an entryUUID

## The problem

`recover` and `follow` add entries that bring their `entryUUID`. Each server checked only its own entries, and gave the new one a key from its pool.
Two servers therefore made two entries, and nothing ever joined them.

## Options

None was timed: they differ in what they get wrong.

| Option | Verdict |
|---|---|
| One server takes all such adds | Not built. Handing that role over across a partition needs the adds on a majority, which is consensus for one rare command. |
| Let both exist, and delete one in the background | Not built. The promise is broken until then, and what was written to the loser is lost. |
| Hide the loser when reading | Not built. Every read, index and poll would need the rule. |
| Use the old key again | Not built for a deleted entry. A server that has purged the tombstone cannot name the deletes to cancel, and one that has not keeps old values. |
| **Derive the key from the entryUUID** | Chosen. Two adds are then two changes of one entry, and merge like any others. |

## What the derived key needs

- **A count of lives.** The entry may be deleted and added once more, so the key is a hash of the `entryUUID` and the first count that is unused.
- **A purge that remembers.** Otherwise a server that has purged the first life picks its key again, while another still holds the tombstone. Such keys are noted for good, as format 1's deletes are. That is one index key for each.
- **An end to earlier lives.** One site may undelete while the other adds. The add erases each tombstone of that `entryUUID` that it holds, and an erasure beats any undelete.
- **An exception for the young.** A server with no trace of a young entry has not received it yet. There the backup's own key is used, so the copy merges with the original, and its memberships stay.
  Our first plan erased the original blindly, which would have destroyed a live entry for the sake of uniqueness.

All these operations are of format 1 or 2, so the fix works during an upgrade.

## Left

- `createTimestamp` of two merged adds is the later one. A sweep sends it only with the name, so it can differ by those seconds on a server that lacked the later add but had a later rename.
- The status's count of entries is an estimate, and an erasure or a double add moves it by one.
