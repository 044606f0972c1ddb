package dev.ratchet.directory.entry;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.published.BatchLock;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.ReadLimit;
import java.lang.ref.SoftReference;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds entries for one request, remembering those that its filter names. For one thread. */
public final class EntryFinder {
  /** After so many disturbed tries, the next one keeps the writer waiting for a while. */
  private static final int TRIES = 3;

  /** A read gives up once it has failed so often, and for so long. */
  private static final int MAX_TRIES = 8;

  private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Work that took longer than this would only keep the writer waiting in vain. */
  private static final long MAX_HOLD_NANOS =
      TimeUnit.MILLISECONDS.toNanos(2 * BatchLock.WRITER_PATIENCE_MILLIS);

  private final PublishedState published;
  private final @Nullable Catalog supposed;
  private @Nullable Map<Dn, @Nullable Entry> named;
  private long namedVersion;
  private @Nullable Moment moment;
  private @Nullable Map<MemberKind, SoftReference<TextListing>> listings;

  public EntryFinder(PublishedState published) {
    this(published, null);
  }

  /** With a {@code supposed} catalog, records are read by its schema and not by the directory's. */
  EntryFinder(PublishedState published, @Nullable Catalog supposed) {
    this.published = published;
    this.supposed = supposed;
  }

  Catalog catalog() {
    return supposed != null ? supposed : published.catalog();
  }

  public PublishedState published() {
    return published;
  }

  public @Nullable Entry entry(long id) {
    return shown(evenIfHidden(id));
  }

  private static @Nullable Entry shown(@Nullable Entry entry) {
    return entry == null || entry.place().hidden() ? null : entry;
  }

  /** An entry that a tree delete has hidden still has its name, until its own delete follows. */
  public @Nullable Entry evenIfHidden(long id) {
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
    Entry entry = shown(read(read));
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
    if (!published.catalog().schema().distinction(dn).isEmpty()) {
      return find(tree -> tree.findAgain(dn)); // An equal name may be another entry's.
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
   * or both. It throws {@link BusyEntryException} if changes leave it no time.
   *
   * @param subject the entry that the work is about, or {@link EntryId#NONE}
   */
  public <T extends @Nullable Object> T atOneMoment(long subject, Supplier<T> work) {
    if (moment != null) {
      moment.read(subject);
      return work.get();
    }
    try {
      return repeat(subject, work);
    } finally {
      listings = null;
    }
  }

  private <T extends @Nullable Object> T repeat(long subject, Supplier<T> work) {
    long firstFailed = 0;
    boolean hold = false;
    for (int tries = 1; ; tries++) {
      Supplier<Try<T>> once =
          () -> {
            Moment now = new Moment(published, subject, published.appliedUsn());
            return new Try<>(within(now, work), now.holds());
          };
      long began = tries == 1 ? 0 : System.nanoTime();
      Try<T> outcome = hold ? published.betweenBatches(once) : once.get();
      if (outcome.undisturbed) {
        return outcome.result;
      }
      long ended = System.nanoTime();
      firstFailed = tries == 1 ? ended : firstFailed;
      hold = tries >= TRIES && ended - began < MAX_HOLD_NANOS && (tries < MAX_TRIES || !hold);
      if (tries > TRIES) {
        ReadLimit.requireWaiting();
      }
      if (tries >= MAX_TRIES && ended - firstFailed > GIVE_UP_NANOS) {
        throw new BusyEntryException(BusyEntryException.UNSTEADY);
      }
      var _ = published.betweenBatches(published::appliedUsn);
    }
  }

  private record Try<T extends @Nullable Object>(T result, boolean undisturbed) {}

  /**
   * For work that looks up the entries which another's stored values name. Whatever changes their
   * names dates that entry too, so their other changes need not disturb the moment.
   */
  <T extends @Nullable Object> T namesFor(long referrer, Supplier<T> work) {
    Moment outer = moment;
    if (outer != null) {
      outer.read(referrer);
      outer.readBeyondRecord();
    }
    moment = null;
    try {
      return work.get();
    } finally {
      moment = outer;
    }
  }

  /** The listing that an earlier try of this moment made, or a new one. */
  TextListing listing(long group, MemberKind kind) {
    if (moment == null) {
      return new TextListing(this, group, kind);
    } else if (listings == null) {
      listings = new EnumMap<>(MemberKind.class);
    }
    if (listings.get(kind) instanceof SoftReference<TextListing> kept
        && kept.get() instanceof TextListing earlier
        && earlier.group() == group) {
      return earlier;
    }
    TextListing listing = new TextListing(this, group, kind);
    listings.put(kind, new SoftReference<>(listing));
    return listing;
  }

  /** For work that {@link #atOneMoment} is doing: the USN that it reads at. */
  public long momentUsn() {
    return Objects.requireNonNull(moment).usn();
  }

  /** Does more work on an entry, and says whether that was still of the moment with this USN. */
  public boolean staysAt(long usn, long subject, Runnable work) {
    Moment earlier = new Moment(published, subject, usn);
    boolean stays =
        within(
            earlier,
            () -> {
              work.run();
              return earlier.holds();
            });
    listings = stays ? null : listings;
    return stays;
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
