package dev.ratchet.directory.entry;

import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.state.Row;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.schema.Dn;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds entries for one request, remembering those that its filter names. For one thread. */
public final class EntryFinder {
  /** After so many disturbed tries, the next one keeps the writer waiting. */
  private static final int TRIES = 3;

  private final PublishedState published;
  private @Nullable Map<Dn, @Nullable Entry> named;
  private long namedVersion;
  private @Nullable Moment moment;

  public EntryFinder(PublishedState published) {
    this.published = published;
  }

  public PublishedState published() {
    return published;
  }

  public @Nullable Entry entry(long id) {
    if (moment != null) {
      moment.read(id);
    }
    return read(tree -> tree.find(id));
  }

  public @Nullable Entry entry(Dn dn) {
    return find(tree -> tree.find(dn));
  }

  /** The entry for a record that was read earlier. */
  public Entry entry(Row row) {
    return new Entry(this, row, published.tree().place(row));
  }

  public @Nullable Entry find(Function<Tree, Tree.@Nullable Found> read) {
    Entry entry = read(read);
    if (moment != null && entry == null) {
      moment.missedName();
    } else if (moment != null && entry != null) {
      moment.read(entry.id());
    }
    return entry;
  }

  /** Reads again if a parent may have moved meanwhile, so that a name is never half old. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable Entry read(Function<Tree, Tree.@Nullable Found> read) {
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
    if (moment == null) {
      forgetOutdatedNames();
    }
    readBeyondRecord();
    if (named == null) {
      namedVersion = published.history().groupVersion();
      named = new HashMap<>();
    }
    Entry entry = named.get(dn);
    if (entry == null && !named.containsKey(dn)) {
      entry = find(tree -> tree.findAgain(dn));
      named.put(dn, entry);
    }
    return entry;
  }

  /**
   * Does work that may be repeated, so that all that it reads through this finder is of one state
   * of the store. A group that swaps one member for another would otherwise seem to hold neither,
   * or both.
   *
   * @param subject the entry that the work is about, or {@link EntryId#NONE}
   */
  public <T extends @Nullable Object> T atOneMoment(long subject, Supplier<T> work) {
    if (moment != null) {
      moment.read(subject);
      return work.get();
    }
    for (int tries = 1; ; tries++) {
      Moment now = new Moment(published, subject, published.appliedUsn());
      T result = within(now, work);
      if (now.holds()) {
        return result;
      } else if (tries == TRIES) {
        return published.betweenBatches(
            () -> within(new Moment(published, subject, published.appliedUsn()), work));
      }
      var _ = published.betweenBatches(published::appliedUsn);
    }
  }

  /** For work that {@link #atOneMoment} is doing: the USN that it reads at. */
  public long momentUsn() {
    return Objects.requireNonNull(moment).usn();
  }

  /** Does more work on an entry, and says whether that was still of the moment with this USN. */
  public boolean staysAt(long usn, long subject, Runnable work) {
    Moment earlier = new Moment(published, subject, usn);
    return within(
        earlier,
        () -> {
          work.run();
          return earlier.holds();
        });
  }

  /** For what reads the store around this finder, such as a group's members. */
  void readBeyondRecord() {
    if (moment != null) {
      moment.readBeyondRecord();
    }
  }

  private <T extends @Nullable Object> T within(Moment next, Supplier<T> work) {
    forgetOutdatedNames();
    moment = next;
    try {
      return work.get();
    } finally {
      moment = null;
    }
  }

  private void forgetOutdatedNames() {
    if (named != null && namedVersion != published.history().groupVersion()) {
      named = null;
    }
  }
}
