package dev.ratchet.directory.recycle;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.ShownValues;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.Deletion;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.Row;
import dev.ratchet.state.SharedRecord;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A deleted entry that format 2 has kept, with its values, its memberships and its deletes. */
public final class Tombstone {
  /** Leaves room for the rest of the change. Clients can write entries of only about half that. */
  private static final int MAX_CARRIED_BYTES = ChangeSize.MAX_BYTES - (3 << 20);

  private final PublishedState published;
  private final long id;
  private final EntryState state;

  private Tombstone(PublishedState published, long id, EntryState state) {
    this.published = published;
    this.id = id;
    this.state = state;
  }

  /** Null if the entry is live, purged, or was deleted under format 1. */
  public static @Nullable Tombstone of(Directory directory, long id) {
    return of(directory.published(), id);
  }

  private static @Nullable Tombstone of(PublishedState published, long id) {
    byte[] record = published.store().database().get(Family.ENTRIES, Keys.number(id));
    EntryState state = StateCodec.decode(record);
    return state.whole() && state.deleted() ? new Tombstone(published, id, state) : null;
  }

  public long id() {
    return id;
  }

  public UUID uuid() {
    return Objects.requireNonNull(state.uuid());
  }

  public Name name() {
    return Objects.requireNonNull(state.name());
  }

  /** What is kept, with its stamps. The caller must not change it. */
  public EntryState state() {
    return state;
  }

  /** The deletes that are in force, oldest first. Two servers may have made one each. */
  public List<Deletion> deletions() {
    List<Deletion> inForce = state.deletions().stream().filter(each -> !each.cancelled()).toList();
    List<Deletion> asked = inForce.stream().filter(each -> !each.isStep()).toList();
    // A step of format 4 holds by itself, and may arrive after its tree delete has been undone.
    return asked.isEmpty() ? inForce : asked;
  }

  /** The name that it shows, or would show, after losing its own in a conflict. */
  public Rdn markedRdn() {
    return Place.markedRdn(name().rdn(), uuid());
  }

  /** Makes this reading of it one that comes back as the loser of a conflict over its name. */
  public void loseName() {
    state.apply(mark(), EntryState.IMPORTED);
  }

  private Op mark() {
    return new Op.Mark(id, state.nameStamp());
  }

  /**
   * What cancels the deletes that this server has seen, and claims a name. A conflict's loser that
   * keeps its name claims nothing.
   */
  public List<Op> undeletion(Name name) {
    if (state.marked() && name.equals(name())) {
      return List.of(cancellation(), mark());
    } else if (name.equals(name())) {
      return List.of(cancellation(), new Op.Rename(id, name, List.of(), state.givenStamp()));
    }
    return List.of(cancellation(), renaming(name));
  }

  Op renaming(Name name) {
    return new Op.Rename(id, name, Rdn.of(name.rdn()).avas().stream().map(this::restamp).toList());
  }

  /**
   * What follows the {@link #undeletion}, for servers that have purged the tombstone: the entry,
   * and its members or a promise of them. On other servers it changes nothing.
   */
  public List<Op> carried() {
    List<Op> ops = new ArrayList<>(carrying(id, revived()));
    if (!ops.isEmpty() && state.isGroup()) {
      ops.addAll(
          Objects.requireNonNullElseGet(
              CarriedMembers.ofDeleted(published.store(), id), this::membersFollow));
    }
    return ops;
  }

  /** What gives other servers an entry's state, or nothing if no change could hold it. */
  public static List<Op> carrying(long id, EntryState state) {
    byte[] record = SharedRecord.of(state);
    return record.length > MAX_CARRIED_BYTES
        ? List.of()
        : List.of(new Op.Merge(id, record, List.of()));
  }

  private List<Op> membersFollow() {
    long earliest =
        state.deletions().stream()
            .filter(deletion -> !deletion.cancelled())
            .mapToLong(deletion -> deletion.stamp().version())
            .min()
            .orElseThrow();
    return List.of(new Op.HeldName(id, name(), earliest, Op.HeldName.Event.MEMBERS_FOLLOW));
  }

  private EntryState revived() {
    EntryState revived = StateCodec.decode(StateCodec.encode(state));
    revived.apply(cancellation(), EntryState.IMPORTED);
    return revived;
  }

  private Row revivedRow() {
    return Objects.requireNonNull(Row.live(id, StateCodec.encode(revived())));
  }

  /** The entry as an undelete would show it, or null while its parent is not live. */
  public @Nullable Entry undeleted() {
    Entry entry = undeletedAnywhere();
    return entry.parentId() == name().parent() ? entry : null;
  }

  /** The same once the deleted entries above it are back too. Null if one of those is not kept. */
  public @Nullable Entry undeletedWithParents() {
    EntryFinder lookup = new EntryFinder(published);
    SequencedMap<Long, Row> rows = new LinkedHashMap<>();
    // Two moves can make a cycle.
    for (Tombstone at = this;
        at != null && rows.putIfAbsent(at.id, at.revivedRow()) == null;
        at = of(published, at.name().parent())) {
      if (lookup.entry(at.name().parent()) instanceof Entry live) {
        Entry entry = live;
        for (Row row : rows.sequencedValues().reversed()) {
          entry = new Entry(lookup, row, Tree.assumed(entry.place(), row));
        }
        return entry;
      }
    }
    return null;
  }

  /** The entry below its parents, deleted or not, or else as an orphan. */
  public Entry asItWas() {
    return Objects.requireNonNullElseGet(undeletedWithParents(), this::undeletedAnywhere);
  }

  /** The entry as an undelete would show it, but as an orphan while its parent is not live. */
  public Entry undeletedAnywhere() {
    Row row = revivedRow();
    EntryFinder lookup = new EntryFinder(published);
    Entry parent =
        Objects.requireNonNullElseGet(
            lookup.entry(row.parent()), () -> lookup.entry(published.tree().container()));
    return new Entry(lookup, row, Tree.assumed(parent.place(), row));
  }

  private Op cancellation() {
    return new Op.Undelete(
        id,
        state.deletions().stream()
            .filter(deletion -> !deletion.cancelled())
            .map(Deletion::stamp)
            .toList());
  }

  /** A change that gives a name gives its values too, here as the entry spelled them. */
  private Edit restamp(Rdn.Ava ava) {
    AttributeType type = published.catalog().schema().type(ava.type().name());
    byte[] value = ava.value();
    if (state.attribute(type.name()) instanceof AttributeState held) {
      for (byte[] spelled : held.values()) {
        value = ShownValues.same(type, spelled, ava.value()) ? spelled : value;
      }
    }
    return type.singleValued()
        ? new Edit.Replace(type.name(), List.of(value))
        : new Edit.Value(type.name(), value, true);
  }
}
