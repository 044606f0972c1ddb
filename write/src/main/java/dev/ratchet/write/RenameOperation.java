package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Cell;
import dev.ratchet.model.Lift;
import dev.ratchet.model.Write;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.RdnRules;
import dev.ratchet.write.request.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A modifyDN. Children, groups and DN values refer to the entry by key, and so do not change. */
final class RenameOperation implements WriteOperation {
  private final Entry target;
  private final Reads reads;
  private final Rdn rdn;

  private final List<Mod> mods = new ArrayList<>();
  private final NewName renaming;

  RenameOperation(ParsedWrite.Rename rename, Entry target, Reads reads) throws LDAPException {
    WriteOperation.requireMovable(target);
    this.target = target;
    this.reads = reads;
    Schema schema = reads.directory().schema();
    rdn = rename.newDn().rdn();

    mods.addAll(NewName.leaving(target, rename.deleteOldRdn(), reads));
    mods.addAll(RdnRules.values(Mod.Kind.ADD, rdn, schema));
    NewName.followInName(target, rdn, mods);
    Name name = RdnRules.of(newParent(rename), rdn);
    reads.requireFree(rename.newDn(), name, target.id());
    renaming = new NewName(target, name, reads);
    checkLevels(rename.newDn());
  }

  private void checkLevels(Dn newDn) throws Refusal {
    if (newDn.size() > target.dn().size()) {
      RdnRules.checkLevels(newDn);
      if (newDn.size() + target.height() > RdnRules.MAX_LEVELS) {
        throw Refusal.of(
            ResultCode.UNWILLING_TO_PERFORM,
            "the move would give an entry a name of more than " + RdnRules.MAX_LEVELS + " levels");
      }
    }
  }

  private long newParent(ParsedWrite.Rename rename) throws Refusal {
    Dn dn = rename.newDn().parent();
    if (reads.directory().schema().isSameName(dn, rename.dn().parent())) {
      // A newer stamp on the parent that closed a cycle would cut that cycle at another entry.
      long given = target.name().parent();
      return target.orphaned() && reads.directory().get(given) != null
          ? EntryId.LOST_AND_FOUND
          : given;
    }
    Dn base = reads.directory().base();
    if (dn.isWithin(base) != rename.dn().isWithin(base)) {
      throw Refusal.of(
          ResultCode.AFFECTS_MULTIPLE_DSAS, "an entry cannot move in or out of " + base);
    }
    if (reads.directory().schema().isWithin(dn, rename.dn())) {
      throw Refusal.of(ResultCode.UNWILLING_TO_PERFORM, "an entry cannot be placed below itself");
    }
    Entry parent;
    try {
      parent = reads.requireParent(dn, "the new superior does not exist");
    } catch (Refusal refusal) {
      // Without the matched DN, which a client would take to be about the entry itself.
      throw Refusal.of(refusal.getResultCode(), String.valueOf(refusal.getMessage()));
    }
    // A move of any ancestor could close a cycle.
    for (Entry above = parent; above != null; above = reads.directory().get(above.parentId())) {
      reads.dependOn(ReadKey.place(above.id()));
    }
    return parent.id();
  }

  @Override
  public Entry target() {
    return target;
  }

  @Override
  public Plan plan(@Nullable Entry current, @Nullable PendingEntry pending) throws LDAPException {
    Plan plan = new EntryEditor(reads, current, pending).modify(mods, true).check(rdn).finish(rdn);
    return new Plan(
        current,
        plan.edits(),
        plan.numbers(),
        Math.max(plan.seenVersion(), renaming.seenVersion()));
  }

  /**
   * For a rename with a condition. A name has no steps, so it must take its date, and would pass
   * the saved renames of a site that has not shown its notice.
   */
  List<Lift> lifts(Write.Draft draft, long version) throws Refusal {
    // Safety rule: lift-or-step.
    Cell name = Cells.name(target.id());
    if (WriteNotice.latest(draft.notices(), name) == 0
        && WriteNotice.latest(draft.unshownNotices(), name) > 0) {
      throw Refusal.of(
          ResultCode.UNAVAILABLE,
          "a rename with an assertion needs every site, and one is out of reach; nothing was written");
    }
    return List.of(new Lift(name, target.state().givenStamp(), version));
  }

  @Override
  public long versionToPass() {
    return renaming.versionToPass();
  }

  @Override
  public List<Provenance.Overwritten> overwritten(Plan plan) {
    return List.of(
        new Provenance.Overwritten(
            0,
            target.name(),
            new OldValues(reads).of(Objects.requireNonNull(plan.before()), plan.edits())));
  }

  @Override
  public List<Op> ops(List<Edit> edits, Write.Draft draft, long number) {
    return renaming.ops(edits);
  }
}
