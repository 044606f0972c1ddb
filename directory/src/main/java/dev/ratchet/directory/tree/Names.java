package dev.ratchet.directory.tree;

import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.state.Row;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.directory.storage.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The names as they are stamped, before conflicts are settled. Stale claims are left out. */
public final class Names {
  private final Store store;

  /** An entry and its stored ancestors, up to a top entry or, if {@code lost}, to an orphan. */
  record Ancestry(List<Row> rows, boolean lost, boolean inCycle) {}

  public Names(Store store) {
    this.store = store;
  }

  /** The live entries that claim a name and carry no mark, the winner first. */
  public List<Row> holders(long parent, String normalizedRdn) {
    List<Row> holders = new ArrayList<>(1);
    for (long id : Ids.decode(store.name(Keys.name(parent, normalizedRdn)))) {
      Row row = claimant(id, parent, normalizedRdn);
      if (row != null && !row.marked()) {
        holders.add(row);
      }
    }
    if (holders.size() > 1) {
      holders.sort(byNameStamp().reversed());
    }
    return holders;
  }

  /**
   * Visits the live entries whose stored parent is the one that {@code from} starts with, reading
   * at most {@code maxNames} names. Returns the key to go on from, or null at the end or when
   * stopped.
   */
  public byte @Nullable [] children(byte[] from, int maxNames, Predicate<Row> visitor) {
    List<byte[]> keys = new ArrayList<>();
    List<byte[]> claims = new ArrayList<>();
    store
        .database()
        .scanNames(
            from, at -> keys.add(at.key()) && claims.add(at.value()) && keys.size() < maxNames);
    long parent = Keys.numberAt(from, 0);
    for (int i = 0; i < keys.size(); i++) {
      for (long id : Ids.decode(claims.get(i))) {
        Row row = claimant(id, parent, Keys.rdnOf(keys.get(i)));
        if (row != null && !visitor.test(row)) {
          return null;
        }
      }
    }
    return keys.size() < maxNames ? null : Arrays.copyOf(keys.getLast(), keys.getLast().length + 1);
  }

  /** Visits the live entries whose stored parent is {@code parent}, until told to stop. */
  public void children(long parent, Predicate<Row> visitor) {
    byte[] from = Keys.number(parent);
    for (int names = 2; from != null; names = Math.min(8 * names, 1024)) {
      from = children(from, names, visitor);
    }
  }

  public boolean inCycle(Row row) {
    return ancestry(row).inCycle();
  }

  /** A cycle of moves is cut above the entry whose name has the lowest stamp. */
  Ancestry ancestry(Row row) {
    List<Row> rows = new ArrayList<>(List.of(row));
    while (rows.getLast().parent() != EntryId.NONE) {
      long parent = rows.getLast().parent();
      for (int i = 0; i < rows.size(); i++) {
        if (rows.get(i).id() == parent) {
          Row lowest = rows.subList(i, rows.size()).stream().min(byNameStamp()).orElseThrow();
          return new Ancestry(rows.subList(0, rows.indexOf(lowest) + 1), true, i == 0);
        }
      }
      Row next = store.row(parent);
      if (next == null) {
        return new Ancestry(rows, true, false);
      }
      rows.add(next);
    }
    return new Ancestry(rows, false, false);
  }

  /** Imported names share one stamp, so the ID breaks ties. */
  static Comparator<Row> byNameStamp() {
    return Comparator.comparing((Row row) -> row.state().nameStamp()).thenComparingLong(Row::id);
  }

  private @Nullable Row claimant(long id, long parent, String normalizedRdn) {
    Row row = store.row(id);
    return row != null && row.parent() == parent && row.name().normalizedRdn().equals(normalizedRdn)
        ? row
        : null;
  }
}
