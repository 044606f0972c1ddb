package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.dynamic.DynamicGroups;
import dev.ratchet.directory.entry.BusyEntryException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.KeptValues;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.RdnRules;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.Requester;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One write's reads of the applied entries, and the keys by which the tail can outdate them. */
final class Reads {
  private final Directory directory;
  private final DynamicGroups dynamicGroups;
  private final MemberHints hints;
  private boolean copiesValues;
  private final Stamping stamping;
  private final MemberCharge charge;
  private final Requester requester;
  private final SeenMoves seenMoves;
  private final List<ReadKey> keys = new ArrayList<>(4);
  private final Set<Long> placed = new HashSet<>();
  private final Set<Edit> idleEdits = Collections.newSetFromMap(new IdentityHashMap<>(1));
  private final Map<MemberKind, StoredMembers> members = new EnumMap<>(MemberKind.class);
  private Predicate<Entry> sharesNumbers = _ -> false;

  Reads(
      Directory directory,
      DynamicGroups dynamicGroups,
      MemberHints hints,
      Stamping stamping,
      Requester requester) {
    this.requester = requester;
    this.charge = new MemberCharge(requester);
    this.stamping = stamping;
    this.hints = hints;
    seenMoves = new SeenMoves(directory, stamping);
    this.directory = directory;
    this.dynamicGroups = dynamicGroups;
  }

  /** For one of the entries of a write that has several. It collects its own keys. */
  Reads forAnotherEntry() {
    Reads other = new Reads(directory, dynamicGroups, hints, stamping, requester);
    other.copiesValues = copiesValues;
    return other;
  }

  Directory directory() {
    return directory;
  }

  DynamicGroups dynamicGroups() {
    return dynamicGroups;
  }

  Stamping stamping() {
    return stamping;
  }

  SeenMoves seenMoves() {
    return seenMoves;
  }

  /** Those edits of the latest plan that change nothing which a client sees. */
  Set<Edit> idleEdits() {
    return idleEdits;
  }

  List<ReadKey> keys() {
    return keys;
  }

  void dependOn(ReadKey key) {
    keys.add(key);
  }

  void keepFirstKeys(int count) {
    keys.subList(count, keys.size()).clear();
  }

  /** The entry, or noSuchObject with its nearest ancestor. */
  Entry require(Dn dn, String messageIfMissing) throws Refusal {
    Entry entry = directory.get(dn);
    if (entry != null) {
      dependOn(ReadKey.place(entry.id()));
      return entry;
    }
    Dn matched = directory.matched(dn);
    Entry ancestor = matched.isRoot() ? null : directory.get(matched);
    if (ancestor == null && !dn.isWithin(directory.base())) {
      throw Refusal.of(
          ResultCode.UNWILLING_TO_PERFORM, "this server holds only " + directory.base());
    }
    if (ancestor != null && matched.size() < dn.size()) {
      Rdn missing = dn.rdns().get(dn.size() - matched.size() - 1);
      dependOn(ReadKey.name(ancestor.id(), missing.normalized()));
    }
    throw Refusal.noSuchObject(messageIfMissing, matched);
  }

  /** The top of a tree that is still hidden. */
  Entry requireHidden(long id) throws Refusal {
    dependOn(ReadKey.place(id));
    if (directory.getEvenIfHidden(id) instanceof Entry top && top.place().hidden()) {
      return top;
    }
    throw Refusal.of(ResultCode.NO_SUCH_OBJECT, "another server has finished the tree delete");
  }

  void requireUnchanged(Entry seen, boolean withMemberships) throws Refusal {
    dependOn(ReadKey.place(seen.id()));
    Entry now = directory.get(seen.id());
    if (now == null
        || now.usnChanged() != seen.usnChanged()
        || !now.dn().equals(seen.dn())
        || (withMemberships && !now.state().links().equals(seen.state().links()))) {
      throw Refusal.of(ResultCode.ASSERTION_FAILED, seen.dn() + " has changed meanwhile");
    }
  }

  void requireNamed(long id, Dn dn) throws Refusal {
    Entry at = directory.get(id);
    if (at == null || !at.dn().equals(dn)) {
      throw Refusal.of(ResultCode.ASSERTION_FAILED, dn + " was renamed or deleted meanwhile");
    }
    // A rename of any entry above it changes its name too.
    while (at != null && placed.add(at.id())) {
      dependOn(ReadKey.place(at.id()));
      at = at.id() == EntryId.BASE ? null : directory.get(at.parentId());
    }
  }

  /** The entry that will hold a new child. */
  Entry requireParent(Dn dn, String messageIfMissing) throws Refusal {
    Entry parent = require(dn, messageIfMissing);
    if (parent.id() == EntryId.LOST_AND_FOUND || parent.id() == EntryId.SCHEMA) {
      throw Refusal.of(ResultCode.UNWILLING_TO_PERFORM, "no entry can be put under " + dn);
    }
    return parent;
  }

  /** The same, as a key, for an entry that the directory has held. It may have been an orphan. */
  long requireParentOfReturning(Dn dn, String messageIfMissing) throws Refusal {
    return dn.equals(RecycleBin.lostAndFound(directory))
        ? EntryId.LOST_AND_FOUND
        : requireParent(dn, messageIfMissing).id();
  }

  /** Throws if another entry is shown under the name, or the server keeps it for itself. */
  void requireFree(Dn dn, Name name, long self) throws Refusal {
    if (!directory.published().anomalies().hidden().unended().isEmpty()
        && directory.holders(name).stream().anyMatch(holder -> holder.place().hidden())) {
      throw Refusal.of(ResultCode.BUSY, BusyEntryException.BEING_DELETED);
    }
    for (Rdn spelling : RdnRules.spellings(dn.rdn(), directory.schema())) {
      dependOn(ReadKey.name(name.parent(), spelling.normalized()));
      Entry holder = directory.get(dn.parent().child(spelling));
      if (holder != null && holder.id() != self) {
        throw taken(holder.id(), "");
      }
    }
    if (name.parent() == EntryId.BASE && name.normalizedRdn().equals("cn=lostandfound")) {
      throw Refusal.of(ResultCode.UNWILLING_TO_PERFORM, "the server keeps this name for orphans");
    }
  }

  /**
   * Throws if the name is new to the entry, and differs from another only in what does not show.
   * Returns whether the change must record it as a {@link Op.HeldName.Event#SOLE_NAME}.
   */
  boolean requireNoLookAlike(long parent, Rdn rdn, long self) throws Refusal {
    if (directory.get(self) instanceof Entry entry
        && !entry.marked()
        && entry.name().parent() == parent
        && entry.name().rdn().equals(rdn.toString())) {
      return false;
    }
    refuseLookAlikes(parent, rdn, self, _ -> true);
    return !rdn.visible().equals(rdn);
  }

  /** An entry may come back beside a look-alike only if the two would be no conflict. */
  void requireNoRivalLookAlike(long parent, Rdn rdn, long formerId) throws Refusal {
    FormerNames names = new FormerNames(directory.published().store());
    var former = new FormerNames.Tenure(formerId, 0);
    refuseLookAlikes(
        parent, rdn, formerId, other -> names.wereNamedApart(FormerNames.Tenure.of(other), former));
  }

  private void refuseLookAlikes(long parent, Rdn rdn, long self, Predicate<Row> siblingCounts)
      throws Refusal {
    Tree tree = directory.published().tree();
    List<Row> alike = tree.names().lookAlikes(parent, rdn);
    alike.removeIf(siblingCounts.negate());
    if (parent != EntryId.NONE && directory.published().store().row(parent) == null) {
      alike.addAll(tree.rivalOrphans(RdnRules.of(parent, rdn)));
    }
    for (Row other : alike) {
      if (other.id() != self && !other.name().normalizedRdn().equals(rdn.normalized())) {
        throw taken(other.id(), "another entry's name differs only by invisible characters");
      }
    }
  }

  private Refusal taken(long holder, String message) {
    dependOn(ReadKey.place(holder));
    return Refusal.of(ResultCode.ENTRY_ALREADY_EXISTS, message);
  }

  /** For an entry that comes with its entryUUID, as one from a backup does. */
  void requireFree(UUID uuid) throws Refusal {
    if (directory.get(uuid) instanceof Entry holder) {
      throw Refusal.of(ResultCode.ENTRY_ALREADY_EXISTS, holder.dn() + " has this entryUUID");
    } else if (directory.published().tree().find(uuid) != null) {
      throw Refusal.of(ResultCode.BUSY, BusyEntryException.BEING_DELETED);
    }
  }

  /** An operator's command writes values that this or another directory has held. */
  void copyValues() {
    copiesValues = true;
  }

  boolean copiesValues() {
    return copiesValues;
  }

  void shareNumbersWith(Predicate<Entry> holders) {
    sharesNumbers = holders;
  }

  void requireFree(PosixNumber number, byte[] value, long self) throws Refusal {
    ReadKey key = ReadKey.number(number.type(), value);
    if (keys.contains(key)) {
      return;
    }
    if (number.holder(directory, value, other -> other.id() != self && !sharesNumbers.test(other))
        != null) {
      throw Refusal.of(ResultCode.CONSTRAINT_VIOLATION, number.taken(new String(value, UTF_8)));
    }
    dependOn(key);
  }

  List<KeptValues.KeptMembers> keptMembers() {
    return members.isEmpty()
        ? List.of()
        : members.values().stream().flatMap(each -> Stream.ofNullable(each.kept())).toList();
  }

  StoredMembers members(@Nullable Entry group, MemberKind kind) {
    return members.computeIfAbsent(kind, _ -> new StoredMembers(this, hints, charge, group, kind));
  }

  /**
   * Marks the losers of a conflict over the name that an entry gives up, so that none inherits it.
   */
  List<Op> marksForFreeing(Entry entry) {
    if (entry.conflicted()) {
      return List.of();
    }
    dependOn(ReadKey.name(entry.name()));
    List<Op> marks = new ArrayList<>(0);
    for (Entry loser : rivals(entry)) {
      if (loser.id() != entry.id()) {
        marks.add(new Op.Mark(loser.id(), loser.nameStamp()));
      }
    }
    return marks;
  }

  /** Orphans are rivals for an RDN whatever their parents were. */
  private List<Entry> rivals(Entry entry) {
    List<Entry> rivals = new ArrayList<>(directory.holders(entry.name()));
    if (entry.orphaned()) {
      for (Row row : directory.published().tree().rivalOrphans(entry.name())) {
        if (row.parent() != entry.name().parent()
            && directory.get(row.id()) instanceof Entry orphan) {
          rivals.add(orphan);
        }
      }
    }
    return rivals;
  }
}
