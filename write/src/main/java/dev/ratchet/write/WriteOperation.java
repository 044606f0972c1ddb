package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.tree.HiddenTrees;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Write;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.KeptValues;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.WriteGuard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One kind of write, with its names resolved. Constructors do the reading, off the replica's
 * thread.
 */
interface WriteOperation {
  /** The applied entry that is written, or null for an add or an undelete. */
  @Nullable Entry target();

  /**
   * Checks the write. It runs once off the replica's thread, and again on it if the target has been
   * modified since.
   *
   * @param current the target with the attribute edits of {@code pending}
   */
  Plan plan(@Nullable Entry current, @Nullable PendingEntry pending) throws LDAPException;

  /**
   * The change. The first op is the one on the target.
   *
   * @param number from the run's pool, for an add or a plan that asked for one
   */
  List<Op> ops(List<Edit> edits, Write.Draft draft, long number) throws Refusal;

  /** What the plan's ops overwrite, if the client has asked for a change of values or of a name. */
  default List<Provenance.Overwritten> overwritten(Plan plan) {
    return List.of();
  }

  default KeptValues kept(Plan plan) {
    return KeptValues.NONE;
  }

  /** The ops, and any that refer to the change's own stamp. */
  default List<Op> stamped(List<Op> ops, Stamp stamp) {
    return ops;
  }

  /** A version that its own must pass, though it overwrites nothing that has that one. */
  default long versionToPass() {
    return 0;
  }

  /** The last unshown change that may outdate checks which no key stands for, or 0. */
  default long lastRival(Unshown unshown) {
    return 0;
  }

  /** False for a step of a tree delete that leaves the target for a later one. */
  default boolean last() {
    return true;
  }

  static WriteOperation of(WriteJob job, Reads reads) throws LDAPException {
    if (job.own() instanceof OwnOperation own) {
      return own;
    } else if (job.doomed() instanceof DoomedEntries doomed
        && doomed.steps() instanceof TreeSteps steps) {
      return steps.next(reads);
    }
    ParsedWrite update = job.update();
    WriteGuard guard = job.guard();
    guard.begin();
    if (job.options().sharesNumbers()) {
      reads.shareNumbersWith(holder -> EntryId.isFromElsewhere(holder.id(), holder.uuid()));
    }
    if (!job.options().command().equals(Author.Command.NONE)) {
      reads.copyValues();
    }
    return switch (update) {
      case ParsedWrite.Add add -> new AddOperation(add, reads);
      case ParsedWrite.Modify modify ->
          new ModifyOperation(modify, target(job, reads), job.options(), guard, reads);
      case ParsedWrite.Delete _ ->
          new DeleteOperation(target(job, reads), job.doomed(), guard, reads);
      case ParsedWrite.Undelete undelete -> new UndeleteOperation(undelete, guard, reads);
      case ParsedWrite.Renumber renumber -> new JointOperation(renumber.asJoint(), job, reads);
      case ParsedWrite.Joint joint -> new JointOperation(joint, job, reads);
      case ParsedWrite.Rename rename -> new RenameOperation(rename, target(job, reads), reads);
    };
  }

  private static Entry target(WriteJob job, Reads reads) throws LDAPException {
    if (job.doomed() instanceof DoomedEntries doomed
        && doomed.hidden() instanceof HiddenTrees.Hidden tree) {
      return reads.requireHidden(tree.op().id());
    }
    Entry target = reads.require(job.update().dn(), "");
    job.guard().allow(target);
    job.options().requester().hold(target.storedBytes());
    if (target.id() == EntryId.LOST_AND_FOUND) {
      throw Refusal.of(
          ResultCode.UNWILLING_TO_PERFORM,
          "this entry goes away once its children are moved or deleted");
    }
    return target;
  }

  /** The base and the configuration's own entries stay where they are. */
  static void requireMovable(Entry entry) throws Refusal {
    if (entry.id() < EntryId.FIRST_IMPORTED) {
      throw Refusal.of(
          ResultCode.UNWILLING_TO_PERFORM, entry.dn() + " cannot be deleted or renamed");
    }
  }
}
