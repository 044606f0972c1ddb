package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.UpperRdns;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.RdnRules;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** All that a rename or a delete does for the values that name its entries. */
final class NameRecords {
  /** Even while such an entry is empty, values may name entries that it has yet to be given. */
  private static final Set<String> CONTAINERS =
      Set.of(
          "organizationalunit",
          "organization",
          "domain",
          "dcobject",
          "country",
          "locality",
          "container",
          "nscontainer",
          "ratchetcontainer");

  private final Directory directory;
  private final FormerNames formerNames;
  private final List<Op> ops = new ArrayList<>(1);
  private final Set<Long> ancestors = new HashSet<>();
  private long seenVersion;
  private long nameChars;

  NameRecords(Directory directory) {
    this.directory = directory;
    formerNames = new FormerNames(directory.published().store());
  }

  void delete(Entry entry) {
    add(entry, Op.HeldName.Event.DELETE);
  }

  /** Even a change of letter case counts, because it gives the name a new stamp. */
  void rename(Entry entry, Name to) {
    boolean container =
        entry.hasChildren()
            || formerNames.hadChildren(entry.id())
            || UpperRdns.isUnit(entry.name().normalizedRdn())
            || formerNames.of(entry.id()).stream()
                .anyMatch(former -> UpperRdns.isUnit(former.name().normalizedRdn()))
            || entry.values(Types.OBJECT_CLASS.attr()).stream()
                .map(name -> new String(name, StandardCharsets.UTF_8).toLowerCase(Locale.ROOT))
                .anyMatch(CONTAINERS::contains);
    add(entry, container ? Op.HeldName.Event.RENAME_OF_CONTAINER : Op.HeldName.Event.RENAME);
    add(entry, to, Op.HeldName.Event.TAKE);
  }

  /** A change that gives its first entry a name, and has it lose that name from the start. */
  static List<Op> asLoser(List<Op> ops, Name name, Stamp stamp) {
    long id = ops.getFirst().id();
    List<Op> all = new ArrayList<>(ops);
    all.add(new Op.Mark(id, stamp));
    all.add(new Op.HeldName(id, name, stamp.version(), Op.HeldName.Event.NO_HOLDER));
    return all;
  }

  /** Versions tell who took a name first, so a slow clock must not put a later taker before. */
  static Plan taking(Name name, Plan plan, Directory directory) {
    long freed = new FormerNames(directory.published().store()).lastVersion(name);
    return new Plan(
        plan.before(), plan.edits(), plan.numbers(), Math.max(plan.seenVersion(), freed));
  }

  /**
   * An entry's new name must pass this, or whoever has left it would seem to have been below that.
   */
  static long lastLeft(long id, boolean hasChildren, Directory directory) {
    return new FormerNames(directory.published().store()).lastVersionBelow(id, hasChildren);
  }

  /** Values that were written after a delete with no record do not know to pass its entry over. */
  static boolean hasDelete(long id, Directory directory) {
    return new FormerNames(directory.published().store())
        .of(id).stream().anyMatch(FormerNames.Former::byDelete);
  }

  /** Whether an add must record that format 3 has begun, which changes what plain text means. */
  static boolean isFirstAdd(Reads reads) {
    return new FormerNames(reads.directory().published().store()).firstAdd() == Long.MAX_VALUE;
  }

  /**
   * The record that a rename or a delete needs if it is the first under format 5. A plain URL means
   * the entries that hold its names just before that.
   */
  static List<Op> ifFirstMove(Entry entry, Reads reads) {
    return new FormerNames(reads.directory().published().store()).firstRename() == Long.MAX_VALUE
        ? List.of(new Op.HeldName(entry.id(), entry.name(), 0, Op.HeldName.Event.FIRST_RENAME))
        : List.of();
  }

  List<Op> ops() {
    return ops;
  }

  long seenVersion() {
    return seenVersion;
  }

  /** The length of all the names together. */
  long nameChars() {
    return nameChars;
  }

  /** A conflict's loser does not hold the name that it was given, and an orphan holds two. */
  private void add(Entry entry, Op.HeldName.Event event) {
    Name given = entry.name();
    boolean displaced = entry.conflicted() || entry.parentId() != given.parent();
    if (displaced) {
      add(entry, RdnRules.of(entry.parentId(), entry.dn().rdn()), event);
    }
    boolean wins =
        !displaced
            || directory.holders(given).stream()
                .limit(1)
                .anyMatch(winner -> winner.id() == entry.id());
    if (wins) {
      add(entry, given, event);
    }
    boolean cutsCycle =
        entry.parentId() != given.parent() && directory.getEvenIfHidden(given.parent()) != null;
    if (!wins || cutsCycle) {
      add(entry, given, Op.HeldName.Event.LOSS);
    }
    // A name that was given up before an ancestor took its own is no part of a value's way.
    for (Entry at = entry; at != null; ) {
      seenVersion = Math.max(seenVersion, at.nameStamp().version());
      at = ancestors.add(at.parentId()) ? directory.getEvenIfHidden(at.parentId()) : null;
    }
  }

  private void add(Entry entry, Name name, Op.HeldName.Event event) {
    ops.add(new Op.HeldName(entry.id(), name, entry.nameStamp().version(), event));
    nameChars += name.rdn().length();
    seenVersion = Math.max(seenVersion, formerNames.lastVersion(name));
  }
}
