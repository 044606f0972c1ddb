package dev.ratchet.directory.sync;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.state.change.EntryId;
import java.util.Set;
import java.util.UUID;

/**
 * How far a copy of a search's result has got.
 *
 * @param sinceUsn the first position in the journal that the copy may lack
 * @param displaced entries whose shown name has changed with no write to them
 */
public record Baseline(long sinceUsn, Set<UUID> displaced) {
  /** For a copy that may lack anything. */
  public static final Baseline NOTHING = new Baseline(0, Set.of());

  /** Whether the copy needs the whole result. */
  public boolean isWhole() {
    return sinceUsn == 0;
  }

  /** Whether the copy may lack the entry, or have it under another RDN or parent. */
  public boolean mayLack(Entry entry) {
    return entry.row().usn() >= sinceUsn
        || entry.id() == EntryId.LOST_AND_FOUND
        || mayHaveMoved(entry);
  }

  /** Whether the copy may have the entry under another RDN or parent. */
  public boolean mayHaveMoved(Entry entry) {
    return renamed(entry)
        || entry.conflicted()
        || entry.orphaned()
        || displaced.contains(entry.uuid());
  }

  boolean renamed(Entry entry) {
    return entry.row().usn() >= sinceUsn && FormerNames.wasEverRenamed(entry.state());
  }
}
