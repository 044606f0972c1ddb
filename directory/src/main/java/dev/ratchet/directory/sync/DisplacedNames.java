package dev.ratchet.directory.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Removals;
import dev.ratchet.store.Ids;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;

/**
 * The entries that conflicts keep from their written names, and a hash of the name that each shows.
 * Every consumer of the feed keeps one, and a heal can leave tens of thousands of conflicts.
 */
public final class DisplacedNames {
  public static final DisplacedNames NONE = new DisplacedNames(new long[0], 0);

  /** The two halves of an entryUUID, and the name's hash. */
  private static final int ROW = 3;

  /** In order of the entries' IDs. */
  private final long[] rows;

  private final int hash;

  private DisplacedNames(long[] rows, int hash) {
    this.rows = rows;
    this.hash = hash;
  }

  /** With the orphans' container, if there is one. In order. */
  public static long[] idsIn(Directory directory) {
    Tree tree = directory.published().tree();
    Ids ids = new Ids().addAll(tree.conflicted()).addAll(tree.derivedChildren(EntryId.BASE));
    return ids.addAll(tree.derivedChildren(EntryId.LOST_AND_FOUND)).sorted();
  }

  public static DisplacedNames of(Directory directory) {
    Ids rows = new Ids();
    int hash = 0;
    for (long id : idsIn(directory)) {
      if (directory.get(id) instanceof Entry entry) {
        UUID uuid = entry.uuid();
        String name = entry.dn().normalized();
        rows.add(uuid.getMostSignificantBits()).add(uuid.getLeastSignificantBits());
        rows.add(Removals.hash(name.getBytes(UTF_8)));
        hash += uuid.hashCode() * (name.hashCode() | 1);
      }
    }
    return new DisplacedNames(rows.toArray(), hash);
  }

  /** The same on every server, and 0 for none. Cookies carry it. */
  public int hash() {
    return hash;
  }

  /** The entries that are in only one of the two, or under different names. */
  public Set<UUID> differingFrom(DisplacedNames other) {
    Set<UUID> differing = new HashSet<>();
    if (!Arrays.equals(rows, other.rows)) {
      Set<Shown> mine = shown();
      for (Shown theirs : other.shown()) {
        if (!mine.remove(theirs)) {
          differing.add(theirs.uuid);
        }
      }
      mine.forEach(left -> differing.add(left.uuid));
    }
    return differing;
  }

  public long heldBytes() {
    return (long) Long.BYTES * rows.length;
  }

  private record Shown(UUID uuid, long nameHash) {}

  private Set<Shown> shown() {
    Set<Shown> shown = new HashSet<>();
    for (int at = 0; at < rows.length; at += ROW) {
      shown.add(new Shown(new UUID(rows[at], rows[at + 1]), rows[at + 2]));
    }
    return shown;
  }
}
