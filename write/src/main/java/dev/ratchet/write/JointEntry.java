package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.write.request.JointPart;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.RdnRules;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.WriteGuard;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One entry of a {@link JointOperation}, with the checks that concern no other. */
final class JointEntry {
  final JointPart part;

  /** For one that returns, as it would be undeleted. */
  final Entry before;

  /** Those that it has afterwards, and those of them that it does not hold now. */
  final List<Claim> claims;

  final List<Claim> gains;
  final long seenVersion;

  private final WriteGuard guard;
  private final Set<AttributeType> unique;
  private final List<Edit> edits = new ArrayList<>();
  private final List<Provenance.Prior> priors;
  private final @Nullable Revival revival;
  private final @Nullable NewName renaming;

  JointEntry(JointPart part, WriteGuard guard, Reads all) throws LDAPException {
    this.part = part;
    this.guard = guard;
    unique = guard.uniqueTypes();
    Reads reads = all.forAnotherEntry();
    // The numbers are checked for all entries together.
    reads.shareNumbersWith(_ -> true);
    reads.dependOn(ReadKey.place(part.id()));
    Directory directory = reads.directory();
    boolean returns = part.fate() == JointPart.Fate.RETURNS;
    Tombstone kept = returns ? Tombstone.of(directory, part.id()) : null;
    if (kept != null && part.newDn().rdn().equals(kept.markedRdn())) {
      kept.loseName();
    }
    Entry found =
        kept != null ? kept.undeletedAnywhere() : returns ? null : directory.get(part.id());
    if (found == null
        || (part.found() != JointPart.ANY
            && part.found() != JointPart.fingerprint(found, part.mods()))) {
      throw Refusal.of(ResultCode.ASSERTION_FAILED, part.dn() + " has changed meanwhile");
    }
    before = found;
    guard.allow(before);
    if (part.fate() == JointPart.Fate.GOES || part.name() != null) {
      WriteOperation.requireMovable(before);
    }
    if (kept != null) {
      Revival.requireGone(before, reads);
    }
    if (kept != null && before.marked() && !kept.name().equals(part.name())) {
      throw Refusal.of(
          ResultCode.UNWILLING_TO_PERFORM, "it has lost its name in a conflict; undelete it first");
    }
    revival =
        kept == null ? null : new Revival(kept, before, Objects.requireNonNull(part.name()), reads);
    renaming =
        kept == null && part.name() instanceof Name name ? new NewName(before, name, reads) : null;

    Plan plan = edit(reads);
    edits.addAll(plan.edits());
    priors = new OldValues(reads).of(before, edits);
    long seen = Math.max(plan.seenVersion(), before.nameStamp().version());
    if (revival != null) {
      seen = Math.max(revival.plan(edits).seenVersion(), revival.versionToPass());
    } else if (renaming != null) {
      seen = Math.max(seen, Math.max(renaming.seenVersion(), renaming.versionToPass()));
    }
    seenVersion = guard.version(before, seen, 0) - 1;
    claims =
        part.fate() == JointPart.Fate.GOES
            ? List.of()
            : Claim.of(Claim.supposing(before, part.name(), edits), unique);
    gains = returns ? claims : Claim.except(claims, Claim.of(before, unique));
    keepNumbers();
    all.keys().addAll(reads.keys());
  }

  private Plan edit(Reads reads) throws LDAPException {
    boolean isNamedAnew = renaming != null || (revival != null && revival.moves());
    if (part.mods().isEmpty() && !isNamedAnew) {
      return new Plan(before, List.of(), List.of(), 0);
    }
    Rdn rdn = Rdn.of(Objects.requireNonNullElse(part.name(), before.name()).rdn());
    List<Mod> mods = new ArrayList<>();
    if (isNamedAnew) {
      mods.addAll(NewName.leaving(before, false, reads));
    }
    mods.addAll(guard.amend(before, part.mods()));
    if (isNamedAnew) {
      mods.addAll(RdnRules.values(Mod.Kind.ADD, rdn, before.schema()));
      NewName.followInName(before, rdn, mods);
    }
    Plan plan =
        new EntryEditor(reads, before, null)
            .modify(mods, true)
            .check(rdn)
            .keepingAbsent(attr -> guard.keepsAbsent(before, attr))
            .withOwnVersions(guard::givesVersionTo)
            .finish(renaming == null ? null : rdn);
    if (!plan.numbers().isEmpty()) {
      throw Refusal.of(
          ResultCode.OBJECT_CLASS_VIOLATION, "it would lack " + plan.numbers().getFirst().type());
    }
    return plan;
  }

  private void keepNumbers() {
    for (Claim gain : gains) {
      if (revival != null
          && gain.number() instanceof PosixNumber number
          && part.mods().stream().noneMatch(mod -> mod.attr().type().equals(number.type()))) {
        edits.add(revival.keeping(number));
      }
    }
  }

  /** A conflict's loser comes back as one. */
  boolean claimsName() {
    return revival == null || !before.marked();
  }

  /** Whether a change of the same entry may have written what this one edits or claims. */
  boolean isOutdatedBy(Op other) {
    return part.fate() == JointPart.Fate.GOES
        || ChangeSize.editsOf(other).stream()
            .flatMap(edit -> Stream.ofNullable(UniqueValues.attributeOf(edit)))
            .map(name -> before.schema().attr(name).type())
            .anyMatch(type ->
                type.equals(Types.OBJECT_CLASS)
                    || Claim.mayRestOn(type, unique)
                    || part.mods().stream().anyMatch(mod -> mod.attr().type().equals(type)));
  }

  /** Without its delete, which goes with those of the other entries. */
  List<Op> ops(List<Edit> made) {
    if (revival != null) {
      return revival.ops(made);
    }
    return renaming != null
        ? renaming.ops(made)
        : part.fate() == JointPart.Fate.GOES ? List.of() : List.of(new Op.Modify(part.id(), made));
  }

  /** Adds what it overwrites, given where its operations begin. Returns where they end. */
  int describe(int position, List<Provenance.Overwritten> overwritten) {
    if (renaming != null || !edits.isEmpty()) {
      overwritten.add(
          new Provenance.Overwritten(
              position + (revival == null ? 0 : revival.positionOfEdits()),
              part.name() == null ? null : before.name(),
              priors));
    }
    return position + ops(edits).size();
  }

  List<Op> ops(long timeMillis) throws Refusal {
    if (revival != null) {
      revival.requireWithinReach(timeMillis);
    }
    return ops(edits.isEmpty() ? edits : guard.complete(edits, before, timeMillis));
  }
}
