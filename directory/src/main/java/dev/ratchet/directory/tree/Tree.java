package dev.ratchet.directory.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns names into entries and back, remembering the places of parents. A write that could move a
 * parent replaces the whole tree object, which is why a subtree's rename costs one write.
 */
public final class Tree {
  /** The normalised RDN of the orphans' container. */
  public static final String LOST_AND_FOUND = "cn=lostandfound";

  private static final int MAX_PARENTS = 20_000;
  private static final int MAX_ENTRIES_WALKED = 256;
  private static final int FEW_CHILDREN = 64;

  private final CachedStore store;
  private final DirectoryIdentity identity;
  private final Anomalies anomalies;
  private final Supplier<Schema> schema;
  private final NameClaims names;
  private final boolean remembers;
  private final Map<Long, Place> parentsById = new ConcurrentHashMap<>();
  private final Map<Dn, Place> parentsByDn = new ConcurrentHashMap<>();
  private final Extents extents = new Extents();
  private final RecentlyFound recentlyFound = new RecentlyFound();
  private volatile @Nullable Orphans orphans;
  private volatile @Nullable Row container;

  /** An entry's current record and where it is shown. */
  public record Found(Row row, Place place) {}

  /** {@code remembers} is false for the tree that is read while such a write is under way. */
  public Tree(
      CachedStore store,
      DirectoryIdentity identity,
      Anomalies anomalies,
      Supplier<Schema> schema,
      boolean remembers) {
    this.schema = schema;
    this.store = store;
    this.identity = identity;
    this.anomalies = anomalies;
    this.remembers = remembers;
    names = new NameClaims(store, schema);
  }

  public NameClaims names() {
    return names;
  }

  public Extents extents() {
    return extents;
  }

  public RecentlyFound recentlyFound() {
    return recentlyFound;
  }

  public boolean remembersParent(long id) {
    return parentsById.containsKey(id);
  }

  /** The DNs under which this parent is remembered, though the records place it otherwise. */
  public List<byte[]> misremembered(Row parent) {
    if (!(parentsById.get(parent.id()) instanceof Place known)) {
      return List.of();
    }
    Tree fresh = new Tree(store, identity, anomalies, schema, false);
    fresh.orphans = orphans;
    Place right = fresh.place(parent);
    return Stream.concat(Stream.of(known), parentsByDn.values().stream())
        .filter(place -> place.id() == parent.id())
        .filter(place ->
            place.hidden() != right.hidden() || !Arrays.equals(place.dnBytes(), right.dnBytes()))
        .map(Place::dnBytes)
        .toList();
  }

  public @Nullable Found find(long id) {
    Row row = row(id);
    return row == null ? null : new Found(row, place(row));
  }

  public @Nullable Found find(UUID uuid) {
    for (long id : store.termHead(Keys.uuidTerm(uuid))) {
      Found found = find(id);
      if (found != null) {
        return found;
      }
    }
    Found lost = anomalies.anySuspect() ? find(EntryId.LOST_AND_FOUND) : null;
    return lost != null && lost.row.uuid().equals(uuid) ? lost : null;
  }

  public @Nullable Found find(Dn dn) {
    Place known = knownParent(dn);
    Row row = known == null ? null : row(known.id());
    if (known != null && row != null) {
      return new Found(row, known);
    } else if (dn.isRoot()) {
      return null;
    } else if (schema.get().isSameName(dn, identity.base())) {
      return find(EntryId.BASE);
    }
    Place parent = dn.size() == 1 ? Place.ROOT : knownParent(dn.parent());
    if (parent == null) {
      Found above = find(dn.parent());
      parent = above == null ? null : above.place;
    }
    return parent == null ? null : child(parent.id(), dn.rdn());
  }

  private @Nullable Place knownParent(Dn dn) {
    Place known = parentsByDn.get(dn);
    Schema current = schema.get();
    return known == null || !current.hasExactNames() || current.isSameName(known.dn(), dn)
        ? known
        : null;
  }

  /** Like {@link #find(Dn)}, and without reading the name if a search has just found it. */
  public @Nullable Found findAgain(Dn dn) {
    long guess = dn.isRoot() ? EntryId.NONE : recentlyFound.guess(dn);
    Found guessed = guess == EntryId.NONE ? null : find(guess);
    return guessed != null && schema.get().isSameName(guessed.place.dn(), dn) ? guessed : find(dn);
  }

  private @Nullable Found child(long parent, Rdn rdn) {
    Found found = holder(parent, rdn);
    if (found == null) {
      Matcher mark = Marks.UUID_AT_END.matcher(new String(rdn.avas().getFirst().value(), UTF_8));
      found = mark.find() ? find(UUID.fromString(mark.group(1))) : null;
      if (found != null && !found.place.dn().rdn().equals(rdn)) {
        return null;
      }
    }
    return found != null && found.place.parent().id() == parent ? found : null;
  }

  private @Nullable Found holder(long parent, Rdn rdn) {
    if (parent == EntryId.LOST_AND_FOUND) {
      Row orphan = orphans().holder(rdn);
      return orphan == null ? null : find(orphan.id());
    } else if (parent == EntryId.BASE && rdn.normalized().equals(LOST_AND_FOUND)) {
      return find(EntryId.LOST_AND_FOUND);
    }
    List<Row> holders = names.holders(parent, rdn);
    return holders.isEmpty() ? null : new Found(holders.getFirst(), place(holders.getFirst()));
  }

  /** The row's place if that takes no more of it than its name and its mark. */
  public @Nullable Place underKnownParent(Row row) {
    Place parent = parentsById.get(row.parent());
    return parent == null || parent.isWithin(row.id()) ? null : under(parent, row);
  }

  public Place place(Row row) {
    if (underKnownParent(row) instanceof Place place) {
      return place;
    }
    NameClaims.Ancestry ancestry = names.ancestry(row);
    Place place = ancestry.lost() ? remember(place(container())) : Place.ROOT;
    for (Row ancestor : ancestry.rows().subList(1, ancestry.rows().size()).reversed()) {
      place = under(place, ancestor);
      // The caller's record may be old, and close a cycle that the store does not have.
      place = ancestry.inCycle() ? place : remember(place);
    }
    return under(place, row);
  }

  /** The place that a row would have if it kept its parent's place and won its name. */
  public static Place assumed(Place parent, Row row) {
    return new Place(parent, row, row.marked(), false);
  }

  private Place under(Place parent, Row row) {
    return new Place(
        parent, row, row.marked() || loses(parent, row), anomalies.hidden().hides(row.id()));
  }

  private boolean loses(Place parent, Row row) {
    if (parent.id() == EntryId.LOST_AND_FOUND) {
      return orphans().loses(row);
    } else if (anomalies.anyContested() && anomalies.isContested(row.name())) {
      List<Row> holders = names.holders(row.name());
      return !holders.isEmpty() && holders.getFirst().id() != row.id();
    }
    return false;
  }

  private Place remember(Place parent) {
    if (remembers) {
      if (parentsById.size() >= MAX_PARENTS) {
        parentsById.clear();
        parentsByDn.clear();
      }
      // In these orders a parent is never left known by its name alone.
      parentsByDn.put(parent.dn(), parent);
      parentsById.put(parent.id(), parent);
    }
    return parent;
  }

  /** Up to {@code max} of the entries that are shown directly below {@code parent}. */
  public long[] children(long parent, int max) {
    Ids children = new Ids().addAll(derivedChildren(parent));
    if (parent != EntryId.LOST_AND_FOUND && children.size() < max) {
      names.children(parent, row -> !shownUnderParent(row) || children.add(row.id()).size() < max);
    }
    return Arrays.copyOf(children.toArray(), Math.min(max, children.size()));
  }

  /** How many entries are shown directly below {@code parent}, or {@code max} if that is less. */
  public int countChildren(long parent, int max) {
    long[] some = children(parent, Math.min(max, FEW_CHILDREN));
    if (some.length < FEW_CHILDREN) {
      return some.length;
    }
    // Imported siblings lie side by side, where they can be counted in one pass.
    long first = Arrays.stream(some).min().orElseThrow();
    int[] count = {0};
    store.passRows(
        first,
        first + 2L * max,
        row -> {
          count[0] += row.parent() == parent && shownUnderParent(row) ? 1 : 0;
          return count[0] < max && row.id() - first < 2L * count[0] + FEW_CHILDREN;
        });
    return count[0] == max ? max : children(parent, max).length;
  }

  /** How many levels are shown below an entry. A large subtree is measured by its parents alone. */
  public int height(long top) {
    int left = MAX_ENTRIES_WALKED;
    long[] level = {top};
    for (int height = 0; left > 0; height++) {
      Ids below = new Ids();
      for (int i = 0; i < level.length && below.size() < left; i++) {
        below.addAll(children(level[i], left));
      }
      if (below.size() == 0) {
        return height;
      }
      left -= below.size();
      level = below.toArray();
    }
    int height = 0;
    for (long id : Objects.requireNonNull(names.parents(Integer.MAX_VALUE))) {
      if (find(id) instanceof Found parent && parent.place.isWithin(top)) {
        int levels = parent.place.levelsBelow(top) + 1;
        height = levels > height && children(id, 1).length > 0 ? levels : height;
      }
    }
    return height;
  }

  /** The children that no stored name accounts for: LostAndFound, and the orphans in it. */
  public long[] derivedChildren(long parent) {
    if (parent == EntryId.LOST_AND_FOUND) {
      return orphans().ids();
    }
    return parent == EntryId.BASE && anyOrphan()
        ? new long[] {EntryId.LOST_AND_FOUND}
        : new long[0];
  }

  /** False for a live parent's child only where it cuts a cycle, or is the top of a hidden tree. */
  private boolean shownUnderParent(Row row) {
    return !anomalies.hidden().hides(row.id())
        && (!anomalies.anySuspect() || place(row).parent().id() == row.parent());
  }

  /** The unmarked orphans that an entry of this name would have to beat in LostAndFound. */
  public List<Row> rivalOrphans(Name name) {
    return orphans().rivals(name).toList();
  }

  /** The entries that are shown under a marked name. */
  public long[] conflicted() {
    Ids candidates =
        new Ids()
            .addAll(store.term(Keys.term(Keys.MARKED_INDEX, Database.NONE)))
            .addAll(orphans().ids());
    for (byte[] name : anomalies.contested()) {
      candidates.addAll(Ids.decode(store.name(name)));
    }
    return Arrays.stream(candidates.sorted())
        .filter(id -> find(id) instanceof Found found && found.place.conflicted())
        .toArray();
  }

  /** Whether the entry is live and not hidden. */
  public boolean shows(long id) {
    return store.row(id) instanceof Row row
        && (anomalies.hidden().unended().isEmpty() || !place(row).hidden());
  }

  /** The live entry's record, even if it is hidden. */
  public @Nullable Row row(long id) {
    if (id == EntryId.LOST_AND_FOUND) {
      return anyOrphan() ? container() : null;
    }
    return store.row(id);
  }

  /** The record that LostAndFound has while it exists. */
  public Row container() {
    Row result = container;
    if (result == null) {
      result = Orphans.container(identity);
      container = result;
    }
    return result;
  }

  private boolean anyOrphan() {
    return anomalies.anySuspect() && orphans().ids().length > 0;
  }

  private Orphans orphans() {
    Orphans result = orphans;
    if (result == null) {
      result = new Orphans(store, names, anomalies);
      orphans = remembers ? result : null;
    }
    return result;
  }

  /** Compiled only once a name is not found. */
  private static final class Marks {
    static final Pattern UUID_AT_END =
        Pattern.compile(
            "(?i)"
                + Place.CONFLICT_MARK
                + "(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})$");
  }
}
