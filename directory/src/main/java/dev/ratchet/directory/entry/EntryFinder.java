package dev.ratchet.directory.entry;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.state.Row;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.schema.Dn;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds entries for one request, remembering those that its filter names. For one thread. */
public final class EntryFinder {
  private final PublishedState published;
  private @Nullable Map<Dn, @Nullable Entry> named;
  private long namedVersion;
  private boolean holdsNamed;

  public EntryFinder(PublishedState published) {
    this.published = published;
  }

  public PublishedState published() {
    return published;
  }

  public @Nullable Entry entry(long id) {
    return find(tree -> tree.find(id));
  }

  public @Nullable Entry entry(Dn dn) {
    return find(tree -> tree.find(dn));
  }

  /** The entry for a record that was read earlier. */
  public Entry entry(Row row) {
    return new Entry(this, row, published.tree().place(row));
  }

  /** Reads again if a parent may have moved meanwhile, so that a name is never half old. */
  @SuppressWarnings("ReferenceEquality")
  public @Nullable Entry find(Function<Tree, Tree.@Nullable Found> read) {
    while (true) {
      Tree tree = published.tree();
      Tree.Found found = read.apply(tree);
      if (tree == published.tree()) {
        return found == null ? null : new Entry(this, found.row(), found.place());
      }
    }
  }

  /** An entry whose name and memberships are current, though its attributes may not be. */
  public @Nullable Entry named(Dn dn) {
    if (named == null) {
      namedVersion = published.history().groupVersion();
      named = new HashMap<>();
    } else if (!holdsNamed) {
      var _ = renewNamed();
    }
    Entry entry = named.get(dn);
    if (entry == null && !named.containsKey(dn)) {
      entry = find(tree -> tree.findAgain(dn));
      named.put(dn, entry);
    }
    return entry;
  }

  /**
   * Does work that may be repeated, so that all that {@link #named} gives it is of one instant. A
   * group that swaps one member for another would otherwise seem to hold neither, or both.
   */
  public <T extends @Nullable Object> T atOneInstant(Supplier<T> work) {
    var _ = renewNamed();
    holdsNamed = true;
    try {
      int known = namedCount();
      T result = work.get();
      return namedCount() > Math.max(1, known) && renewNamed() ? work.get() : result;
    } finally {
      holdsNamed = false;
    }
  }

  private int namedCount() {
    return named == null ? 0 : named.size();
  }

  /** Returns false if nothing can have changed. It reads until a pass finds no difference. */
  private boolean renewNamed() {
    if (named == null || namedVersion == published.history().groupVersion()) {
      return false;
    }
    namedVersion = published.history().groupVersion();
    long usn = published.appliedUsn();
    named.replaceAll((dn, _) -> entry(dn));
    for (boolean differs = named.size() > 1; differs; ) {
      differs = false;
      long since = usn;
      usn = published.appliedUsn();
      for (Map.Entry<Dn, @Nullable Entry> each : named.entrySet()) {
        Entry before = each.getValue();
        if (before != null && published.history().mayHaveChanged(before.id(), since)) {
          Entry now = entry(each.getKey());
          differs |= now == null || !Arrays.equals(now.row().bytes(), before.row().bytes());
          each.setValue(now);
        }
      }
    }
    return true;
  }
}
