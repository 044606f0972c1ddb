package dev.ratchet.reconcile.recover;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.reconcile.api.Plans.Awaited;
import dev.ratchet.reconcile.api.Plans.Move;
import dev.ratchet.reconcile.api.Plans.Return;
import dev.ratchet.reconcile.api.Recovering.Result;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.plan.UniqueSurvey;
import dev.ratchet.reconcile.plan.ValuePlan;
import dev.ratchet.reconcile.write.CopiedEntry;
import dev.ratchet.reconcile.write.DeletedCopies;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.write.request.JointPart;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.RdnRules;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Makes the planned writes of one entry of a backup. */
final class RecoveredEntry {
  /** How many member values one write changes. Each try that others' writes outdate halves it. */
  private static final int FIRST_STEP = 1 << 16;

  private static final Set<ResultCode> OUTDATED =
      Set.of(
          ResultCode.ASSERTION_FAILED,
          ResultCode.NO_SUCH_ATTRIBUTE,
          ResultCode.ATTRIBUTE_OR_VALUE_EXISTS);

  static final String PARENT_DELETED = "its parent is deleted";

  private final Directory directory;
  private final Schema schema;
  private final OperatorWrites writes;
  private final EntryCopy given;
  private final UUID uuid;
  private final BackupPolicy policy;
  private final Set<String> written = new LinkedHashSet<>();
  private int step = FIRST_STEP;

  RecoveredEntry(
      Directory directory,
      Schema schema,
      OperatorWrites writes,
      EntryCopy given,
      BackupPolicy policy) {
    this.directory = directory;
    this.writes = writes;
    this.schema = schema;
    this.given = given;
    this.policy = policy;
    uuid = UUID.fromString(given.uuid());
  }

  /** It has no problem if the entry is back, also if another command has brought it back. */
  Result bringBack(Return planned, List<String> settled, DeletedCopies deleted) {
    Dn dn = Dn.of(planned.dn());
    Map<Long, Dn> parentName = new HashMap<>();
    if (!planned.parentUuid().isEmpty()) {
      if (!(directory.get(UUID.fromString(planned.parentUuid())) instanceof Entry parent)) {
        return failed(dn, PARENT_DELETED);
      }
      dn = parent.dn().child(dn.rdn());
      parentName.put(parent.id(), parent.dn());
    }
    WriteResult result =
        planned.undeletes()
            ? undelete(planned, dn, settled, parentName)
            : add(deleted.original(given), dn, parentName);
    if (result.saved() || directory.get(uuid) != null) {
      return new Result(dn.toString(), result.saved() ? List.copyOf(written) : List.of(), "");
    }
    written.clear();
    return halvesStep(result)
        ? bringBack(planned, settled, deleted)
        : failed(dn, Undeletes.explain(result));
  }

  /** The edits by which it gives up values that a rule makes unique, and gets its copy's. */
  List<Mod> uniqueValues(Entry held, Rdn name, List<String> settled) {
    CopiedEntry copy =
        new CopiedEntry(given, directory, schema, attr -> policy.covers(attr.type()));
    return new UniqueSurvey(directory)
        .replacements(held, name, copy, policy).stream()
            .filter(mod -> !settled.contains(mod.attr().name()))
            .toList();
  }

  private WriteResult undelete(
      Return planned, Dn dn, List<String> settled, Map<Long, Dn> parentName) {
    Map<Attr, List<byte[]>> numbers = new LinkedHashMap<>();
    for (Move move : planned.numbers()) {
      numbers.put(
          move.number().type().attr(),
          move.to().isEmpty() ? List.of() : List.of(move.to().getBytes(UTF_8)));
    }
    if (Tombstone.of(directory, planned.keptId()) instanceof Tombstone kept
        && kept.undeletedAnywhere() instanceof Entry held
        && uniqueValues(held, dn.rdn(), settled) instanceof List<Mod> unique
        && !unique.isEmpty()) {
      // It must not come back with a value that it is to lose, which another entry may have by now.
      unique.forEach(mod -> written.add(mod.attr().name()));
      List<Mod> mods = new ArrayList<>(unique);
      numbers.forEach((attr, values) -> mods.add(new Mod(Mod.Kind.REPLACE, attr, values)));
      long parent = parentName.keySet().stream().findAny().orElse(EntryId.LOST_AND_FOUND);
      Name name =
          dn.rdn().equals(kept.markedRdn()) || dn.rdn().equals(held.dn().rdn())
              ? new Name(parent, kept.name().rdn(), kept.name().normalizedRdn())
              : RdnRules.of(parent, dn.rdn());
      JointPart part =
          new JointPart(
              held.id(), JointPart.Fate.RETURNS, held.dn(), dn, name, mods, JointPart.ANY);
      return writes.reproduce(
          new ParsedWrite.Joint(List.of(part)), WriteOptions.ifStillNamed(parentName), "recover");
    }
    return writes.write(
        new ParsedWrite.Undelete(dn, planned.keptId(), numbers, true),
        WriteOptions.ifStillNamed(parentName));
  }

  private WriteResult add(ParsedWrite.Original original, Dn dn, Map<Long, Dn> parentName) {
    ValuePlan.Write addition = plan(null, dn, List.of()).addition(original, step);
    addition.names().putAll(parentName);
    return save(addition);
  }

  Result amend(List<String> settled) {
    if (!(directory.get(uuid) instanceof Entry live)) {
      return failed(Dn.of(given.dn()), "it was deleted meanwhile; run the command again");
    }
    ValuePlan plan = plan(live, live.dn(), settled);
    while (plan.nextEdit(step) instanceof ValuePlan.Write edit) {
      WriteResult result = save(edit);
      if (!result.saved()) {
        return halvesStep(result) ? amend(settled) : failed(live.dn(), Undeletes.explain(result));
      }
      note(edit);
    }
    return done(live.dn(), plan);
  }

  /** What {@link #bringBack} will give. The plan has settled all that can refuse an undelete. */
  Result foreseeReturn(Return planned, DeletedCopies deleted) {
    Dn dn = Dn.of(planned.dn());
    try {
      if (!planned.undeletes()) {
        rehearse(plan(null, dn, List.of()).addition(deleted.original(given), step), null);
      }
      return new Result(planned.dn(), List.of(), "");
    } catch (LDAPException fault) {
      return refused(dn, fault);
    }
  }

  /** For the copy of cn=schema, the schema that {@link #amend} will leave. */
  Schema foreseeSchema() {
    Entry held = Objects.requireNonNull(directory.get(EntryId.SCHEMA));
    try {
      return plan(held, held.dn(), List.of()).nextEdit(step) instanceof ValuePlan.Write edit
          ? rehearse(edit, held)
          : schema;
    } catch (LDAPException reportedWithItsEntry) {
      return schema;
    }
  }

  /** What {@link #amend} will give once the entry has come back as {@code planned}, if it is. */
  Result foresee(@Nullable Return planned, List<String> settled, List<Awaited> awaited) {
    Entry held = directory.get(uuid);
    if (planned != null && Tombstone.of(directory, planned.keptId()) instanceof Tombstone kept) {
      if (Dn.of(planned.dn()).rdn().equals(kept.markedRdn())) {
        kept.loseName();
      }
      held = kept.undeletedAnywhere();
    }
    held = held == null || schema.equals(held.schema()) ? held : held.under(schema);
    Dn dn = planned != null ? Dn.of(planned.dn()) : held != null ? held.dn() : Dn.of(given.dn());
    ValuePlan plan = plan(held, dn, settled);
    if (held != null) {
      try {
        plan.checkAgainstSchema(awaited);
        plan.suppose(awaited);
        while (plan.nextEdit(step) instanceof ValuePlan.Write edit) {
          rehearse(edit, held);
          note(edit);
        }
      } catch (LDAPException fault) {
        return refused(dn, fault);
      }
      awaited.stream().filter(Awaited::differ).forEach(values -> written.add(values.attribute()));
    }
    return done(dn, plan);
  }

  private Schema rehearse(ValuePlan.Write write, @Nullable Entry target) throws LDAPException {
    return writes.security().writes().rehearse(writes.caller(), write.update(), target, schema);
  }

  private Result refused(Dn dn, LDAPException fault) {
    return failed(dn, Undeletes.explain(WriteResult.refused(fault, 0)));
  }

  private ValuePlan plan(@Nullable Entry held, Dn dn, List<String> settled) {
    return new ValuePlan(given, held, dn, settled, directory, schema, policy);
  }

  private WriteResult save(ValuePlan.Write write) {
    return writes.reproduce(write.update(), WriteOptions.ifStillNamed(write.names()), "recover");
  }

  private void note(ValuePlan.Write edit) {
    edit.update().mods().forEach(mod -> written.add(mod.attr().name()));
  }

  /** False if the write is not worth another try. */
  private boolean halvesStep(WriteResult refused) {
    step /= 2;
    return step > 0 && OUTDATED.contains(refused.code());
  }

  private Result done(Dn dn, ValuePlan plan) {
    List<String> remarks = new ArrayList<>(plan.remarks());
    remarks.addAll(policy.remarks());
    return new Result(dn.toString(), List.copyOf(written), String.join("; ", remarks));
  }

  private Result failed(Dn dn, String problem) {
    return new Result(dn.toString(), List.copyOf(written), problem);
  }
}
