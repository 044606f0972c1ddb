package dev.ratchet.directory.tree;

import static dev.ratchet.store.TenureKeys.LEAVER;
import static dev.ratchet.store.TenureKeys.LOST;
import static dev.ratchet.store.TenureKeys.TAKEN;
import static dev.ratchet.store.TenureKeys.VERSIONS;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Removals;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who gave up each name, and when. Being renamed to a name is entered as if it were given up at
 * once, since it settles as surely who held it first. The keys are only ever added, so the order in
 * which changes arrive cannot matter. Those that are read by name are postings, which the cache
 * keeps.
 */
public final class FormerNames {
  /** An entry, and all about each name that it gave up. */
  private static final int OF_ENTRY = 4;

  /**
   * The version of a change that gave up a name, a hash of a run that made it or had seen it, and
   * the USN there after which it had.
   */
  private static final int MAKER = 5;

  /** An entry directly below which a name was given up. */
  private static final int PARENT = 6;

  /** The versions of the adds whose servers knew of no earlier one under format 3. */
  private static final int FIRST_ADDS = 7;

  /** An entry, and each version at which it was undeleted. */
  private static final int RETURNS = 8;

  /** A name and an entry, and the version of each claim by which it never held that name. */
  private static final int NO_HOLDER = 9;

  /** An RDN, and each entry that was deleted with it, below any parent. */
  private static final int DELETED_AS = 10;

  /** What {@link HiddenTrees} keeps. */
  private static final int HIDDEN_TREE = 11;

  /** The entries that were given a name with invisible characters while it had no look-alike. */
  private static final int SOLE_NAMES = 12;

  // What ReturningGroups keeps.
  static final int RETURNING_GROUPS = 13;
  static final int MEMBERS_DUE = 14;
  static final int MEMBER_STEPS = 15;
  static final int MEMBERS_SENT = 16;

  /** The parts of the list of each of the {@link HiddenTrees}. */
  private static final int HIDDEN_LIST = 17;

  /** The versions of the renames whose servers knew of no earlier one under format 5. */
  private static final int FIRST_RENAMES = 18;

  /** What {@link EarlyForgetting} keeps. */
  static final int FORGOTTEN_EARLY = 19;

  /** An entry that held a name from the version {@code since}. */
  public record Tenure(long id, long since) {
    /** That of the name which the entry has now. */
    public static Tenure of(Row row) {
      return new Tenure(row.id(), row.state().nameStamp().version());
    }

    /** Two servers can give one name in the same millisecond. */
    public boolean isBefore(Tenure other) {
      return since != other.since ? since < other.since : id < other.id;
    }
  }

  /** A name that an entry gave up at that version. */
  public record Former(Name name, boolean byDelete, long version) {}

  private record LastRead(long name, long termVersion, EndedTenures tenures) {}

  private final CachedStore store;

  /** A group may hold one text for each tenure of a name. */
  private volatile @Nullable LastRead lastRead;

  public FormerNames(CachedStore store) {
    this.store = store;
  }

  /** The index keys of an operation in a change with that stamp. */
  public static void keysOf(Op.HeldName op, Stamp stamp, Consumer<byte[]> keys) {
    switch (op.event()) {
      case FIRST_ADD -> keys.accept(Keys.posting(term(FIRST_ADDS), stamp.version()));
      case FIRST_RENAME -> keys.accept(Keys.posting(term(FIRST_RENAMES), stamp.version()));
      case RETURN -> keys.accept(Keys.posting(term(RETURNS, op.id()), stamp.version()));
      case SOLE_NAME -> keys.accept(Keys.posting(term(SOLE_NAMES), op.id()));
      case MEMBERS_FOLLOW, MEMBERS_END -> ReturningGroups.keysOf(op, stamp, keys);
      default -> keysOfTenure(op, stamp, keys);
    }
  }

  private static void keysOfTenure(Op.HeldName op, Stamp stamp, Consumer<byte[]> keys) {
    long version = stamp.version();
    long name = hash(op.name().parent(), op.name().normalizedRdn());
    if (op.event() == Op.HeldName.Event.NO_HOLDER) {
      keys.accept(Keys.posting(term(NO_HOLDER, name, op.id()), op.since()));
      return;
    }
    keys.accept(Keys.posting(term(MAKER, version, hash(stamp.origin())), stamp.originUsn()));
    keys.accept(Keys.posting(term(PARENT, op.name().parent()), 0));
    if (op.event() == Op.HeldName.Event.DELETE) {
      long rdn = Removals.hash(op.name().normalizedRdn().getBytes(UTF_8));
      keys.accept(Keys.posting(term(DELETED_AS, rdn), op.id()));
    }
    long end = op.event() == Op.HeldName.Event.LOSS ? LOST : version;
    if (end != LOST) {
      keys.accept(Keys.posting(term(VERSIONS, name), end));
    }
    keys.accept(Keys.posting(term(LEAVER, name, end), op.id()));
    keys.accept(
        Keys.posting(
            term(TAKEN, name, end, op.id()),
            op.event() == Op.HeldName.Event.TAKE ? version : op.since()));
    ByteWriter key = new ByteWriter().raw(term(OF_ENTRY, op.id()));
    op.name().write(key.flag(op.event() == Op.HeldName.Event.DELETE));
    keys.accept(key.fixed64(version).toArray());
  }

  /** The same for an edit. */
  public static void keysOf(Edit.SeenMoves edit, Stamp stamp, Consumer<byte[]> keys) {
    for (long version : edit.versions()) {
      keys.accept(Keys.posting(term(MAKER, version, hash(stamp.origin())), stamp.originUsn() - 1));
    }
  }

  /** Whether the run of a write had made the move of that version, or said that it had seen it. */
  public boolean seenBefore(long version, Stamp write) {
    long[] usns = store.termHead(term(MAKER, version, hash(write.origin())));
    return usns.length > 0 && usns[0] < write.originUsn();
  }

  /** Whether {@link #seenBefore} holds for all of a run's later writes. */
  public boolean isSeenBy(long version, RunId run) {
    return store.termHead(term(MAKER, version, hash(run))).length > 0;
  }

  /** The version of the first add under format 3, or {@link Long#MAX_VALUE} before there is one. */
  public long firstAdd() {
    return first(FIRST_ADDS);
  }

  /** The same for the first rename or delete that was recorded as such under format 5. */
  public long firstRename() {
    return first(FIRST_RENAMES);
  }

  private long first(int kind) {
    long[] versions = store.term(term(kind));
    return versions.length == 0 ? Long.MAX_VALUE : versions[0];
  }

  /** A name that an import or an add gave has the stamp of the objectSid, which never changes. */
  public static boolean wasEverRenamed(EntryState state) {
    Stamp named = state.nameStamp();
    return named.beats(EntryState.IMPORTED)
        && !(state.attribute(Types.OBJECT_SID.name()) instanceof AttributeState.Whole sid
            && sid.stamp().compareTo(named) == 0);
  }

  /** The versions at which an entry was undeleted, in order. */
  public long[] returns(long id) {
    return store.term(term(RETURNS, id));
  }

  /**
   * Whether two siblings whose names look alike were named apart: one while it had no look-alike,
   * or after the other was deleted. Other such pairs were imported, or are older than format 4. An
   * entry that is still deleted has a tenure since 0.
   */
  public boolean wereNamedApart(Tenure first, Tenure second) {
    return hadSoleName(first.id)
        || hadSoleName(second.id)
        || wasDeletedBefore(first.id, takenBeforeDeletes(second))
        || wasDeletedBefore(second.id, takenBeforeDeletes(first));
  }

  /** An undelete stamps a name anew. This is when the entry last took one in another way. */
  private long takenBeforeDeletes(Tenure now) {
    if (now.since != 0 && !Ids.contains(returns(now.id), now.since)) {
      return now.since;
    }
    Ids taken = new Ids().add(0);
    for (Former former : of(now.id)) {
      long name = hash(former.name.parent(), former.name.normalizedRdn());
      taken.addAll(store.term(term(TAKEN, name, former.version, now.id)));
    }
    return Arrays.stream(Ids.without(taken.toArray(), returns(now.id))).max().orElseThrow();
  }

  private boolean hadSoleName(long id) {
    return Ids.contains(store.postings(term(SOLE_NAMES), id, 1), id);
  }

  private boolean wasDeletedBefore(long id, long version) {
    return firstOfEachName(id).stream().anyMatch(name -> name.byDelete && name.version < version);
  }

  /** The entries that have ever been undeleted under format 3 or later. */
  public long[] returned() {
    byte[] from = prefix(RETURNS);
    Ids ids = new Ids();
    store
        .database()
        .scan(
            Family.INDEX,
            from,
            Keys.after(from),
            at -> ids.add(Keys.numberAt(at.key(), from.length)).size() > 0);
    return ids.sorted();
  }

  /** Up to {@code max} entries that were deleted with an RDN, below any parent. */
  public long[] deletedAs(byte[] normalizedRdn, int max) {
    return store.postings(term(DELETED_AS, Removals.hash(normalizedRdn)), 0, max);
  }

  /** Whether a name directly below an entry has been given up. */
  public boolean hadChildren(long id) {
    return store.termHead(term(PARENT, id)).length > 0;
  }

  /** No name at any depth below an entry has been given up after this version. */
  public long lastVersionBelow(long id, boolean hasChildren) {
    return hasChildren || hadChildren(id) ? lastVersionOfAll() : 0;
  }

  /** No name has been given up after this version. */
  public long lastVersionOfAll() {
    byte[] from = prefix(MAKER);
    byte[] last = store.database().lastIndexKey(from);
    return last.length == 0 ? 0 : Keys.numberAt(last, from.length);
  }

  public long lastVersion(Name name) {
    return lastVersion(name.parent(), name.normalizedRdn());
  }

  /** The highest version at which the name was given up, or 0. */
  public long lastVersion(long parent, String normalizedRdn) {
    return store.lastPosting(term(VERSIONS, hash(parent, normalizedRdn)));
  }

  /** Each at which it was, in order. */
  public long[] versions(long parent, String normalizedRdn) {
    return ended(hash(parent, normalizedRdn)).ends();
  }

  /**
   * The first to give up the name after a version, which is asked for only if anyone has.
   *
   * @param seen whether the value's writer may have seen that an entry did not show the name
   */
  public @Nullable Tenure firstAfter(
      long parent,
      String normalizedRdn,
      LongSupplier version,
      Predicate<Tenure> seen,
      Predicate<Tenure> counts) {
    long name = hash(parent, normalizedRdn);
    EndedTenures ended = ended(name);
    return ended.size() == 0
        ? null
        : ended.firstEndedAfter(
            version.getAsLong(),
            tenure ->
                counts.test(tenure)
                    && !(seen.test(tenure) && endedAt(name, LOST).contains(tenure)));
  }

  /** The first to begin after a version, of the tenures that a change has ended. */
  public @Nullable Tenure firstBegunAfter(long parent, String normalizedRdn, long version) {
    return ended(hash(parent, normalizedRdn)).firstBegunAfter(version);
  }

  /** The tenures that a conflict ended. */
  public List<Tenure> lost(long parent, String normalizedRdn) {
    List<Tenure> all = endedAt(hash(parent, normalizedRdn), LOST);
    all.removeIf(lost -> neverHeld(parent, normalizedRdn, lost));
    return all;
  }

  /** Every change that adds to them writes the name's versions too, and so outdates both caches. */
  private EndedTenures ended(long name) {
    byte[] versions = term(VERSIONS, name);
    if (store.termHead(versions).length == 0) {
      return EndedTenures.NONE;
    }
    long termVersion = store.termVersion(versions);
    if (lastRead instanceof LastRead last && last.name == name && last.termVersion == termVersion) {
      return last.tenures;
    }
    LongBuffer stored =
        ByteBuffer.wrap(store.termPart(versions, 0, () -> readEnded(name))).asLongBuffer();
    long[] rows = new long[stored.remaining()];
    stored.get(rows);
    EndedTenures tenures = new EndedTenures(rows);
    lastRead = termVersion < 0 ? null : new LastRead(name, termVersion, tenures);
    return tenures;
  }

  private byte[] readEnded(long name) {
    byte[] prefix = prefix(TAKEN, name);
    ByteWriter rows = new ByteWriter();
    store
        .database()
        .scan(
            Family.INDEX,
            prefix(TAKEN, name, LOST + 1),
            Keys.after(prefix),
            at -> {
              byte[] key = at.key();
              rows.raw(key, prefix.length, 2 * Long.BYTES).fixed64(Keys.lastNumber(key));
              return true;
            });
    return rows.toArray();
  }

  /** Whether the entry was a conflict's loser from the moment that it came with this claim. */
  public boolean neverHeld(long parent, String normalizedRdn, Tenure claim) {
    long[] claims = store.term(term(NO_HOLDER, hash(parent, normalizedRdn), claim.id));
    return Arrays.binarySearch(claims, claim.since) >= 0;
  }

  static byte[] hiddenTrees() {
    return prefix(HIDDEN_TREE);
  }

  static byte[] hiddenLists() {
    return prefix(HIDDEN_LIST);
  }

  /** The start of the keys of the names that an entry gave up by its deletes. */
  static byte[] deletesOf(long id) {
    return new ByteWriter().raw(term(OF_ENTRY, id)).flag(true).toArray();
  }

  public boolean isEmpty() {
    byte[] from = Keys.prefix(Keys.FORMER_NAME_INDEX, new byte[] {OF_ENTRY});
    return store.collect(from, Keys.after(from), new Ids(), 0);
  }

  private List<Tenure> endedAt(long name, long version) {
    List<Tenure> ended = new ArrayList<>(1);
    for (long id : store.term(term(LEAVER, name, version))) {
      for (long since : store.term(term(TAKEN, name, version, id))) {
        ended.add(new Tenure(id, since));
      }
    }
    return ended;
  }

  /** Every name that an entry has given up, in an order that is the same on every server. */
  public List<Former> of(long id) {
    return of(id, false);
  }

  /** The same with only the first time of each, for an entry that goes back and forth for years. */
  public List<Former> firstOfEachName(long id) {
    return of(id, true);
  }

  public boolean wasDeleted(long id) {
    return firstOfEachName(id).stream().anyMatch(Former::byDelete);
  }

  private List<Former> of(long id, boolean firstOnly) {
    byte[] prefix = term(OF_ENTRY, id);
    List<Former> names = new ArrayList<>(0);
    Queue<byte[]> starts = new ArrayDeque<>(List.of(prefix));
    while (starts.poll() instanceof byte[] start) {
      store
          .database()
          .scan(
              Family.INDEX,
              start,
              Keys.after(prefix),
              at -> {
                byte[] key = at.key();
                ByteReader in = new ByteReader(key);
                in.skip(prefix.length);
                boolean byDelete = in.flag();
                Former former = new Former(Name.read(in), byDelete, in.fixed64());
                if (firstOnly
                    && !names.isEmpty()
                    && names.getLast().byDelete == byDelete
                    && names.getLast().name.equals(former.name)) {
                  starts.add(Keys.posting(Keys.termOf(key), Long.MAX_VALUE));
                  return false;
                }
                return names.add(former);
              });
    }
    return names;
  }

  private static long hash(RunId run) {
    return run.low() >>> 1;
  }

  private static long hash(long parent, String normalizedRdn) {
    return Removals.hash(Keys.join(Keys.number(parent), normalizedRdn.getBytes(UTF_8)));
  }

  static byte[] term(int kind, long... numbers) {
    return Keys.term(Keys.FORMER_NAME_INDEX, value(kind, numbers));
  }

  private static byte[] prefix(int kind, long... numbers) {
    return Keys.prefix(Keys.FORMER_NAME_INDEX, value(kind, numbers));
  }

  private static byte[] value(int kind, long... numbers) {
    ByteWriter value = new ByteWriter(1 + Long.BYTES * numbers.length).unsignedByte(kind);
    for (long number : numbers) {
      value.fixed64(number);
    }
    return value.toArray();
  }
}
