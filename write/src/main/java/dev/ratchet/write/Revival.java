package dev.ratchet.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BusyEntryException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.Refusal;
import java.util.ArrayList;
import java.util.List;

/**
 * The operations that bring one entry back from the recycle bin, once its name is known to be free.
 */
final class Revival {
  private final Directory directory;
  private final Tombstone tombstone;
  private final Entry entry;
  private final Name name;
  private final List<Op> carried;
  private final boolean unrecordedLoser;
  private final boolean soleName;
  private final FormerReferences references;
  private final long lastLeft;

  /** {@code entry} is the tombstone as it would be undeleted. */
  Revival(Tombstone tombstone, Entry entry, Name name, Reads reads) throws Refusal {
    directory = reads.directory();
    this.tombstone = tombstone;
    this.entry = entry;
    this.name = name;
    unrecordedLoser = entry.marked() && !NameRecords.hasDelete(entry.id(), directory);
    lastLeft = NameRecords.lastLeft(entry.id(), false, directory);
    carried = tombstone.carried();
    Rdn rdn = Rdn.of(name.rdn());
    soleName =
        !entry.marked() && moves() && reads.requireNoLookAlike(name.parent(), rdn, entry.id());
    if (!entry.marked() && !moves()) {
      reads.requireNoRivalLookAlike(name.parent(), rdn, entry.id());
    }
    references = new FormerReferences(entry, directory);
  }

  /** Throws if the entry is on its way to the bin, or has been added again since. */
  static void requireGone(Entry entry, Reads reads) throws Refusal {
    if (reads.directory().published().anomalies().hidden().hides(entry.id())) {
      throw Refusal.of(ResultCode.BUSY, BusyEntryException.BEING_DELETED);
    }
    reads.requireFree(entry.uuid());
  }

  /**
   * Writes a number again, so that writes behind this one in the tail see that it is taken. With
   * the lowest version it overwrites nothing that another server has saved.
   */
  Edit keeping(PosixNumber number) {
    return new Edit.Restate(number.type().name(), 0, entry.values(number.type().attr()));
  }

  Plan plan(List<Edit> edits) {
    long version = Math.max(entry.nameStamp().version(), references.seenVersion());
    for (AttributeState attribute : entry.state().attributes()) {
      version = Math.max(version, attribute.version());
    }
    return NameRecords.taking(name, new Plan(entry, edits, List.of(), version), directory);
  }

  long versionToPass() {
    return lastLeft;
  }

  /** The position of the operation that has the edits, if there are any. */
  int positionOfEdits() {
    return tombstone.undeletion(name).size() + carried.size();
  }

  void requireWithinReach(long timeMillis) throws Refusal {
    long ageMillis = timeMillis - tombstone.deletions().getFirst().stamp().timeMillis();
    // The other half is for the change to reach every server before that purges the tombstone.
    if (ageMillis > directory.tombstoneLifetime().dividedBy(2).toMillis()) {
      throw Refusal.of(ResultCode.UNWILLING_TO_PERFORM, RecycleBin.OUT_OF_REACH);
    }
  }

  List<Op> ops(List<Edit> edits) {
    List<Op> ops = new ArrayList<>(tombstone.undeletion(name));
    ops.addAll(carried);
    if (!edits.isEmpty()) {
      ops.add(new Op.Modify(entry.id(), edits));
    }
    ops.addAll(references.ops());
    ops.add(new Op.HeldName(entry.id(), name, 0, Op.HeldName.Event.RETURN));
    long since = entry.nameStamp().version();
    if (unrecordedLoser) {
      ops.add(new Op.HeldName(entry.id(), entry.name(), since, Op.HeldName.Event.NO_HOLDER));
    }
    // Values that wait for the name are its own from now on, even if an unseen delete holds.
    if (!entry.marked()) {
      ops.add(new Op.HeldName(entry.id(), name, since, Op.HeldName.Event.TAKE));
    }
    if (soleName) {
      ops.add(new Op.HeldName(entry.id(), name, 0, Op.HeldName.Event.SOLE_NAME));
    }
    return ops;
  }

  /** A conflict's loser stays one under any name. */
  List<Op> stamped(List<Op> ops, Stamp stamp) {
    return moves() && entry.marked() ? NameRecords.asLoser(ops, name, stamp) : ops;
  }

  boolean moves() {
    return !name.equals(tombstone.name());
  }
}
