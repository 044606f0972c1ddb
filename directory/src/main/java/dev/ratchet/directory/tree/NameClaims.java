package dev.ratchet.directory.tree;

import dev.ratchet.directory.index.IdSet;
import dev.ratchet.directory.index.LookAlikes;
import dev.ratchet.model.ByteReader;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The names as they are stamped, before conflicts are settled. Stale claims are left out. */
public final class NameClaims {
  private final CachedStore store;
  private final Supplier<Schema> schema;

  /** An entry and its stored ancestors, up to a top entry or, if {@code lost}, to an orphan. */
  record Ancestry(List<Row> rows, boolean lost, boolean inCycle) {}

  public NameClaims(CachedStore store, Supplier<Schema> schema) {
    this.schema = schema;
    this.store = store;
  }

  /** The live entries that claim a name and carry no mark, the winner first. */
  public List<Row> holders(long parent, Rdn rdn) {
    return winnerFirst(claimants(parent, rdn));
  }

  /** The same for a stored name. */
  public List<Row> holders(Name name) {
    List<Row> claimants = withKey(name.parent(), name.normalizedRdn());
    claimants.removeIf(row -> !areRivals(row.name(), name));
    return winnerFirst(claimants);
  }

  /** Whether two RDNs are one by their attributes' own rules, wherever their entries lie. */
  boolean areRivals(Name first, Name second) {
    return first.normalizedRdn().equals(second.normalizedRdn())
        && (first.rdn().equals(second.rdn()) || distinction(first).equals(distinction(second)));
  }

  /** Whether a stored name has this RDN, by its attributes' own rules. */
  public boolean isNamed(Name name, Rdn rdn) {
    return name.normalizedRdn().equals(rdn.normalized()) && agrees(name, rdn);
  }

  /** Whether entries with other names can have the same key as this RDN. */
  public boolean sharesKey(Rdn rdn) {
    return !schema.get().distinction(rdn).isEmpty();
  }

  private boolean agrees(Name name, Rdn rdn) {
    String wanted = schema.get().distinction(rdn);
    return wanted.isEmpty() || wanted.equals(distinction(name));
  }

  /** A top entry's name is its whole DN. */
  private String distinction(Name name) {
    Schema current = schema.get();
    return current.hasExactNames() ? current.distinction(Dn.of(name.rdn()).rdn()) : "";
  }

  /** The live entries that claim this name, or one that differs only by invisible characters. */
  public List<Row> lookAlikes(long parent, Rdn rdn) {
    Rdn visible = rdn.visible();
    List<Row> alike = claimants(parent, visible);
    for (long id : LookAlikes.candidates(store, parent, visible)) {
      if (store.row(id) instanceof Row row
          && row.parent() == parent
          && isNamed(LookAlikes.visible(row.name()), visible)) {
        alike.add(row);
      }
    }
    return winnerFirst(alike);
  }

  private static List<Row> winnerFirst(List<Row> holders) {
    holders.removeIf(Row::marked);
    if (holders.size() > 1) {
      holders.sort(byNameStamp().reversed());
    }
    return holders;
  }

  /** The live entries that were given a name, marked or not. */
  public List<Row> claimants(long parent, Rdn rdn) {
    List<Row> claimants = withKey(parent, rdn.normalized());
    if (sharesKey(rdn)) {
      claimants.removeIf(row -> !agrees(row.name(), rdn));
    }
    return claimants;
  }

  /** The live entries whose names have one normal form, which a rule may still tell apart. */
  public List<Row> withKey(long parent, String normalizedRdn) {
    List<Row> claimants = new ArrayList<>(1);
    for (long id : Ids.decode(store.name(Keys.name(parent, normalizedRdn)))) {
      if (claimant(id, parent, normalizedRdn) instanceof Row row) {
        claimants.add(row);
      }
    }
    return claimants;
  }

  /**
   * Adds the claimants, stale ones too, of up to {@code maxNames} names under the parent that
   * {@code from} starts with. Returns the key to go on from, or null at the end.
   */
  public byte @Nullable [] claims(byte[] from, int maxNames, Ids ids) {
    int[] left = {maxNames};
    byte[][] next = {null};
    store
        .database()
        .scanNames(
            from,
            at -> {
              if (left[0]-- == 0) {
                next[0] = at.key();
                return false;
              }
              ids.read(new ByteReader(at.value()));
              return true;
            });
    return next[0];
  }

  /** Visits each live entry whose stored parent is {@code parent} once, until told to stop. */
  public void children(long parent, Predicate<Row> visitor) {
    IdSet seen = new IdSet();
    byte[] from = Keys.number(parent);
    for (int names = 2; from != null; names = Math.min(8 * names, 1024)) {
      Ids ids = new Ids();
      from = claims(from, names, ids);
      for (int i = 0; i < ids.size(); i++) {
        Row row = store.row(ids.get(i));
        if (row != null && row.parent() == parent && seen.add(row.id()) && !visitor.test(row)) {
          return;
        }
      }
    }
  }

  /** Every ID that some name has as its parent, or null if they are more than {@code max}. */
  public long @Nullable [] parents(int max) {
    Ids parents = new Ids();
    for (int known = -1; known < parents.size() && parents.size() <= max; ) {
      known = parents.size();
      store
          .database()
          .scan(
              Family.NAMES,
              Keys.number(known == 0 ? 0 : parents.get(known - 1) + 1),
              Keys.number(Long.MAX_VALUE),
              at -> {
                parents.add(Keys.numberAt(at.key(), 0));
                return false;
              });
    }
    return parents.size() > max ? null : parents.toArray();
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
