package dev.ratchet.directory.apply;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Postings;
import dev.ratchet.directory.tree.EarlyForgetting;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.directory.tree.HiddenTrees;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.NamedMember;
import dev.ratchet.state.Row;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.EntryEvent;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.IndexedValue;
import dev.ratchet.store.KeyOrder;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns operations into a fragment for each entry, its index keys, and notes of what else they
 * need. The writes follow from the operations alone, so that they are valid on any server.
 */
final class EncodedChanges {
  /** An entry asks for a name. */
  record Claim(long id, long parent, byte[] nameKey) {}

  /** An edit of a member value that is kept as a name. */
  record NamedEdit(long group, Edit.MemberName edit, Stamp stamp) {
    NamedMember state() {
      return new NamedMember(edit.value(), edit.present(), stamp, edit.began());
    }
  }

  /** A name that an entry is given, even if a later one replaces it. */
  record Naming(long id, Name name) {}

  /** Takes a membership, which belongs in the member's record. */
  interface Links {
    void add(long member, MemberLink link);
  }

  /** So many renames and deletes are few enough to look up whose members they were. */
  static final int FEW_DEPARTURES = 1 << 15;

  /** The reads for more entries than these are not worth caching. */
  private static final int FEW_ENTRIES = 512;

  final Catalog catalog;
  final long nowSeconds;

  /** The fragments, names and index keys, and whatever the caller adds. */
  KeyValueBatch writes;

  private final Ids touched = new Ids();

  /** The entries that are appended to, in order, once {@link #sort} has run. */
  long[] ids = {};

  final List<IndexedValue> recentValues = new ArrayList<>();
  final List<Claim> claims = new ArrayList<>();
  final List<NamedEdit> namedEdits = new ArrayList<>();

  final Set<Long> undeleted = new HashSet<>();

  /** Cut short once it is longer than {@link #FEW_DEPARTURES}. */
  final List<Op.Vacate> vacated = new ArrayList<>();

  /** May be cut short too. */
  final List<Op.HeldName> heldNames = new ArrayList<>();

  /** The entries that are given a value which names another, apart from members by reference. */
  final Ids referrers = new Ids();

  /** May be cut short too, which leaves a vacated DN unknown. */
  final List<Naming> namings = new ArrayList<>();

  /** The entries that are added, even if they are deleted again. */
  private final Ids born = new Ids();

  private final Ids addedAgain = new Ids();

  /** Those whose fragment alone is a live entry. */
  final Ids created = new Ids();

  final Ids renamed = new Ids();
  final Ids deleted = new Ids();
  final Ids marked = new Ids();

  /** The large tree deletes that begin, and whether any goes on. */
  final List<HiddenTrees.Hidden> hidden = new ArrayList<>(0);

  boolean anyTreeStep;

  /** For each edit of a member by reference, its group and then its target. */
  final Ids links = new Ids();

  /** The targets of modifies that edit only members by reference, and of all other operations. */
  private final Ids membersEdited = new Ids();

  private final Ids otherwiseEdited = new Ids();

  int added;
  long latestArrivalSeconds;

  /** The lowest version of an add, and the highest of the {@link #heldNames}. */
  long earliestAdd = Long.MAX_VALUE;

  long latestHeldName;

  private final Consumer<byte[]> addKey = this::addKey;
  private final Consumer<IndexedValue> addValue = recentValues::add;

  EncodedChanges(Catalog catalog, long nowSeconds, int expectedBytes) {
    this.catalog = catalog;
    this.nowSeconds = nowSeconds;
    writes = new KeyValueBatch(expectedBytes);
  }

  /** What an operation does to other entries than its own, each of which needs {@link #link}. */
  static void linksOf(Op op, Stamp stamp, Links links) {
    List<Edit> edits = ChangeSize.editsOf(op);
    for (int i = 0; i < edits.size(); i++) {
      if (edits.get(i) instanceof Edit.Member member) {
        links.add(member.target(), MemberLink.of(op.id(), member, member.stampIn(stamp)));
      }
    }
  }

  /** Merges an operation into the state of its own entry. */
  void apply(Op op, Stamp stamp, long usn, EntryState state) {
    state.apply(op, stamp);
    if (op instanceof Op.Merge) {
      state.arrivedByMerge(usn, nowSeconds);
    } else {
      state.arrived(usn, nowSeconds);
    }
    latestArrivalSeconds = Math.max(latestArrivalSeconds, state.arrivedSeconds());
    boolean onlyMembers = op instanceof Op.Modify;
    for (Edit edit : ChangeSize.editsOf(op)) {
      onlyMembers &= edit instanceof Edit.Member;
      if (edit instanceof Edit.SeenMoves moves) {
        FormerNames.keysOf(moves, stamp, addKey);
      } else if (edit instanceof Edit.Condense condense) {
        EarlyForgetting.keysOf(op.id(), condense, addKey);
      } else if (edit instanceof Edit.MemberName named) {
        edit(new NamedEdit(op.id(), named, named.stampIn(stamp)));
        if (named.kind().namesEntries()) {
          referrers.add(op.id());
        }
      }
    }
    (onlyMembers ? membersEdited : otherwiseEdited).add(op.id());
    switch (op) {
      case Op.Modify _ -> {}
      case Op.Add add -> noteAdd(op.id(), add.name(), stamp);
      case Op.Rename rename -> {
        name(op.id(), rename.name());
        note(EntryEvent.RENAMED, op.id(), renamed);
      }
      case Op.Delete delete -> {
        note(EntryEvent.DELETED, op.id(), deleted);
        anyTreeStep |= delete.tree() != null;
      }
      case Op.HideTree hide -> {
        hidden.add(new HiddenTrees.Hidden(hide, stamp));
        addKey(EntryEvent.DISPLACED.key(op.id()));
        HiddenTrees.keysOf(hidden.getLast(), addKey);
      }
      case Op.Mark _ -> note(EntryEvent.DISPLACED, op.id(), marked);
      case Op.Vacate vacate -> {
        addUnlessMany(vacated, vacate);
        addKey(Keys.posting(Keys.VACATED_INDEX, Keys.number(vacate.dnHash()), stamp.version()));
      }
      case Op.HeldName held -> {
        addUnlessMany(heldNames, held);
        latestHeldName = Math.max(latestHeldName, stamp.version());
        FormerNames.keysOf(held, stamp, addKey);
      }
      case Op.Undelete _ -> noteUndelete(op.id());
      case Op.Merge merge -> noteMerge(merge, state);
    }
  }

  private void noteAdd(long id, Name name, Stamp stamp) {
    earliestAdd = Math.min(earliestAdd, stamp.version());
    name(id, name);
    added++;
    note(EntryEvent.BORN, id, born);
  }

  private void note(EntryEvent event, long id, Ids list) {
    list.add(id);
    addKey(event.key(id));
  }

  private void name(long id, Name name) {
    addUnlessMany(namings, new Naming(id, name));
    NameKeys.claim(id, name, writes);
  }

  private void edit(NamedEdit named) {
    namedEdits.add(named);
    byte[] key = Keys.namedMember(named.group, named.edit.kind(), named.edit.key());
    writes.put(Family.NAMES, key, named.state().encode());
    NameKeys.ofMember(key, named.state(), addKey);
  }

  private static <T> void addUnlessMany(List<T> list, T item) {
    if (list.size() <= FEW_DEPARTURES) {
      list.add(item);
    }
  }

  private void noteUndelete(long id) {
    added += undeleted.add(id) ? 1 : 0;
    addKey(EntryEvent.UNDELETED.key(id));
  }

  /** A state does not say which operations led to it, so it counts as all that may have. */
  private void noteMerge(Op.Merge merge, EntryState state) {
    long id = merge.id();
    if (state.name() instanceof Name name) {
      NameKeys.claim(id, name, writes);
    }
    if (state.deleted()) {
      note(EntryEvent.DELETED, id, deleted);
    } else if (state.name() != null) {
      note(EntryEvent.RENAMED, id, renamed);
    }
    if (state.carriesMark()) {
      note(EntryEvent.DISPLACED, id, marked);
    }
    state.links().forEach(link -> links.add(link.group()).add(id));
    merge.names().forEach(name -> edit(new NamedEdit(id, name.edit(), name.stamp())));
    if (state.undeleted()) {
      noteUndelete(id);
    }
  }

  private void addKey(byte[] key) {
    writes.put(Family.INDEX, key, Database.NONE);
    if (catalog.isOfNames(Keys.indexOf(key)) || Keys.indexOf(key) == Keys.BOUND_INDEX) {
      referrers.add(Keys.lastNumber(key));
    }
  }

  void link(long member, MemberLink link, EntryState state) {
    state.put(link);
    links.add(link.group()).add(member);
  }

  /** Encodes the state into {@link #writes}. */
  void append(long id, EntryState state) {
    writes.append(Family.ENTRIES, Keys.number(id), StateCodec.encode(state));
    touch(id);
    Postings.of(catalog, id, state, addKey, addValue);
    if (state.name() instanceof Name name && !state.deleted()) {
      claim(id, name);
    }
    if (state.live()) {
      created.add(id);
    }
  }

  void touch(long id) {
    touched.add(id);
  }

  void claim(long id, Name name) {
    claims.add(new Claim(id, name.parent(), Keys.name(name.parent(), name.normalizedRdn())));
  }

  /** Puts {@link #ids} and the claims in order. */
  void sort() {
    ids = touched.sorted();
    if (claims.size() > 1) {
      KeyOrder.sort(claims, Claim::nameKey);
    }
  }

  /** Whether an operation on the entry is more than an edit of its members. */
  boolean edits(long id) {
    return Ids.contains(otherwiseEdited.sorted(), id);
  }

  /** The groups in which only members by reference change, in order. */
  long[] editedOnlyInMembers(long[] displaced) {
    if (membersEdited.size() == 0) {
      return new long[0];
    }
    long[] others = new Ids().addAll(otherwiseEdited.toArray()).addAll(displaced).sorted();
    return Arrays.stream(membersEdited.sorted()).filter(id -> !Ids.contains(others, id)).toArray();
  }

  /**
   * Several servers can add one entry, as by recovering it. A later add may then rename it, which
   * only the store can tell.
   */
  void noteRepeatedAdds(CachedStore store) {
    Set<Long> seen = new HashSet<>();
    for (int i = 0; i < born.size(); i++) {
      if (!seen.add(born.get(i)) || store.uncachedRow(born.get(i)) != null) {
        addedAgain.add(born.get(i));
        renamed.add(born.get(i));
        added--;
      }
    }
  }

  /**
   * A step of a tree delete may come after the undelete that cancels it, which only the store can
   * tell. Its entry then needs the keys that a deleted one loses.
   */
  void noteCancelledSteps(CachedStore store) {
    if (anyTreeStep) {
      long[] all = deleted.sorted();
      long[] everUndeleted = store.postings(EntryEvent.UNDELETED.term(), all[0], Integer.MAX_VALUE);
      Arrays.stream(Ids.intersect(all, everUndeleted)).forEach(this::noteUndelete);
    }
  }

  /** The added entries that the store has no row for, in order. */
  long[] newEntries() {
    return Ids.without(born.sorted(), addedAgain.sorted());
  }

  /** Whether an entry gives up its DN. */
  boolean renamesOrDeletes() {
    return renamed.size() > 0 || deleted.size() > 0;
  }

  /** An entry as it is before these changes. */
  @Nullable Row row(CachedStore store, long id) {
    return ids.length < FEW_ENTRIES ? store.row(id) : store.uncachedRow(id);
  }

  /** The entries that are renamed or deleted, in order. */
  long[] leaving() {
    return new Ids().addAll(deleted.toArray()).addAll(renamed.toArray()).sorted();
  }
}
