package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Write;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.KeptValues;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A modify. */
record ModifyOperation(
    ParsedWrite.Modify modify, Entry target, WriteOptions options, WriteGuard guard, Reads reads)
    implements WriteOperation {

  @Override
  public Plan plan(@Nullable Entry current, @Nullable PendingEntry pending) throws LDAPException {
    Rdn rdn =
        target.orphaned() && !target.conflicted() ? Rdn.of(target.name().rdn()) : modify.dn().rdn();
    EntryEditor editor =
        new EntryEditor(reads, current, pending)
            .modify(
                guard.amend(Objects.requireNonNull(current), modify.mods()),
                options.permissiveModify());
    if (guard instanceof EndChore chore) {
      chore.edit(editor.ends());
    }
    if (takesBackMembers() || guard instanceof EndChore) {
      editor.keepFaults(rdn);
    } else {
      editor.check(rdn);
    }
    if (editor.redefined() instanceof Schema next) {
      guard.allowSchema(next);
    }
    return editor
        .keepingAbsent(attr -> guard.keepsAbsent(current, attr))
        .withOwnVersions(guard::givesVersionTo)
        .finish();
  }

  /** A backdated write merges like another server's, and so may leave a group without members. */
  private boolean takesBackMembers() {
    return options.backdatedTo().isPresent()
        && modify.mods().stream()
            .allMatch(
                mod -> mod.kind() == Mod.Kind.DELETE && MemberKind.of(mod.attr().name()) != null);
  }

  @Override
  public List<Provenance.Overwritten> overwritten(Plan plan) {
    if (guard instanceof EndChore chore && !chore.isNews()) {
      return List.of();
    }
    List<Provenance.Prior> priors =
        new OldValues(reads).withUnchanged(Objects.requireNonNull(plan.before()), plan.edits());
    // An edit for each new number follows the planned ones.
    for (int i = 0; i < plan.numbers().size(); i++) {
      priors.add(
          new Provenance.Prior(plan.edits().size() + i, Provenance.Prior.Kind.LISTED, List.of()));
    }
    return List.of(new Provenance.Overwritten(0, null, priors));
  }

  @Override
  public KeptValues kept(Plan plan) {
    return new OldValues(reads)
        .keptBy(Objects.requireNonNull(plan.before()), plan.edits(), modify.mods());
  }

  @Override
  public List<Op> ops(List<Edit> edits, Write.Draft draft, long number) {
    return List.of(new Op.Modify(target.id(), edits));
  }
}
