package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BusyEntryException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Write;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.RdnRules;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.WriteGuard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings one entry back, under the name that it had or, if the request allows, another. A
 * conflict's loser stays one. A subtree comes back parents first.
 */
final class UndeleteOperation implements WriteOperation {
  private final Directory directory;
  private final Tombstone tombstone;
  private final Entry entry;
  private final List<Op> carried;
  private final Duration window;
  private final long lastLeft;
  private final Name name;
  private final boolean unrecordedLoser;
  private final boolean soleName;
  private final FormerReferences references;
  private final List<Edit> numbers = new ArrayList<>(0);

  UndeleteOperation(ParsedWrite.Undelete undelete, WriteGuard guard, Reads reads)
      throws LDAPException {
    directory = reads.directory();
    reads.dependOn(ReadKey.place(undelete.id()));
    Dn dn = undelete.dn();
    String missing = "undelete the parent first";
    long parent =
        undelete.mayMove()
            ? reads.requireParentOfReturning(dn.parent(), missing)
            : reads.requireParent(dn.parent(), missing).id();
    if (!(Tombstone.of(directory, undelete.id()) instanceof Tombstone kept)) {
      throw Refusal.of(ResultCode.NO_SUCH_OBJECT, "no such deleted entry is kept");
    }
    if (undelete.dn().rdn().equals(kept.markedRdn())) {
      kept.loseName();
    }
    tombstone = kept;
    entry = kept.undeletedAnywhere();
    boolean sameRdn = directory.schema().isSameName(dn.parent().child(entry.dn().rdn()), dn);
    if (undelete.mayMove() ? entry.marked() && !sameRdn : entry.parentId() != parent || !sameRdn) {
      throw Refusal.of(
          ResultCode.NO_SUCH_OBJECT,
          "another entry has its parent's name; rename that one, and undelete the parent");
    }
    // An orphan keeps its deleted parent, so that it returns there if that is undeleted.
    reads.dependOn(ReadKey.place(kept.name().parent()));
    long above = entry.parentId() == parent ? kept.name().parent() : parent;
    name =
        sameRdn
            ? new Name(above, kept.name().rdn(), kept.name().normalizedRdn())
            : RdnRules.of(above, dn.rdn());
    if (moves()) {
      RdnRules.checkLevels(dn);
    }
    unrecordedLoser = entry.marked() && !NameRecords.hasDelete(entry.id(), directory);
    lastLeft = NameRecords.lastLeft(entry.id(), false, directory);
    carried = kept.carried();
    // The other half is for the change to reach every server before that purges the tombstone.
    window = directory.tombstoneLifetime().dividedBy(2);
    guard.allow(entry);
    if (directory.published().anomalies().hidden().hides(entry.id())) {
      throw Refusal.of(ResultCode.BUSY, BusyEntryException.BEING_DELETED);
    }
    reads.requireFree(entry.uuid());
    reads.requireFree(dn, name, entry.id());
    Rdn rdn = Rdn.of(name.rdn());
    soleName =
        !entry.marked() && moves() && reads.requireNoLookAlike(name.parent(), rdn, entry.id());
    if (!entry.marked() && !moves()) {
      reads.requireNoRivalLookAlike(name.parent(), rdn, entry.id());
    }
    references = new FormerReferences(entry, directory);
    for (PosixNumber number : PosixNumber.ALL) {
      if (number.appliesTo(entry.values(Types.OBJECT_CLASS.attr()), directory.schema())
          && entry.first(number.type().attr()) instanceof byte[] value) {
        Attr attr = number.type().attr();
        List<byte[]> values = undelete.numbers().getOrDefault(attr, List.of(value));
        if (undelete.numbers().containsKey(attr)) {
          directory.schema().checkValues(attr, values);
        }
        for (byte[] wanted : values) {
          reads.requireFree(number, wanted, entry.id());
        }
        // Written again, so that writes behind this one in the tail see that it is taken. With the
        // lowest version it overwrites nothing that another server has saved.
        numbers.add(
            undelete.numbers().containsKey(attr)
                ? new Edit.Replace(attr.name(), values)
                : new Edit.Restate(attr.name(), 0, entry.values(attr)));
      }
    }
  }

  @Override
  public @Nullable Entry target() {
    return null;
  }

  @Override
  public Plan plan(@Nullable Entry current, @Nullable PendingEntry pending) {
    long version = Math.max(entry.nameStamp().version(), references.seenVersion());
    for (AttributeState attribute : entry.state().attributes()) {
      version = Math.max(version, attribute.version());
    }
    return NameRecords.taking(name, new Plan(entry, numbers, List.of(), version), directory);
  }

  @Override
  public long versionToPass() {
    return lastLeft;
  }

  @Override
  public List<Op> ops(List<Edit> edits, Write.Draft draft, long number) throws Refusal {
    long ageMillis = draft.timeMillis() - tombstone.deletions().getFirst().stamp().timeMillis();
    if (ageMillis > window.toMillis()) {
      throw Refusal.of(ResultCode.UNWILLING_TO_PERFORM, RecycleBin.OUT_OF_REACH);
    }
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
    if (moves() && !entry.marked()) {
      ops.add(new Op.HeldName(entry.id(), name, since, Op.HeldName.Event.TAKE));
    }
    if (soleName) {
      ops.add(new Op.HeldName(entry.id(), name, 0, Op.HeldName.Event.SOLE_NAME));
    }
    return ops;
  }

  @Override
  public List<Op> stamped(List<Op> ops, Stamp stamp) {
    return moves() && entry.marked() ? NameRecords.asLoser(ops, name, stamp) : ops;
  }

  private boolean moves() {
    return !name.equals(tombstone.name());
  }
}
