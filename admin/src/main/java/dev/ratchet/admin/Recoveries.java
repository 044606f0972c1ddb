package dev.ratchet.admin;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.admin.api.Undo.EntryCopy;
import dev.ratchet.admin.api.Undo.EntryOutcome;
import dev.ratchet.admin.api.Undo.EntryOutcomes;
import dev.ratchet.admin.api.Undo.Recovery;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.request.Mod;
import dev.ratchet.directory.request.ParsedWrite;
import dev.ratchet.directory.request.WriteOptions;
import dev.ratchet.directory.request.WriteResult;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.security.ReadAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/** Puts a backup's entries or attributes back, by ordinary replicated writes. */
final class Recoveries {
  /** How many member values one write changes. Each try that others' writes outdate halves it. */
  private static final int FIRST_STEP = 1 << 16;

  private static final String ADDED = "added again";

  private static final Set<ResultCode> OUTDATED =
      Set.of(
          ResultCode.ASSERTION_FAILED,
          ResultCode.NO_SUCH_ATTRIBUTE,
          ResultCode.ATTRIBUTE_OR_VALUE_EXISTS);

  private final Directory directory;
  private final OperatorWrites writes;
  private final Recovery request;
  private final DeletedCopies deleted;

  Recoveries(Directory directory, OperatorWrites writes, Recovery request) {
    this.directory = directory;
    this.writes = writes;
    this.request = request;
    deleted = new DeletedCopies(directory, request.entries());
  }

  EntryOutcomes run() {
    for (String name : request.attributes()) {
      AttributeType type = directory.schema().attr(name).type();
      if (!type.known() || Catalog.COMPUTED.contains(type)) {
        throw HttpRefusal.badRequest(
            name
                + (type.known()
                    ? " is computed, and cannot be recovered"
                    : " is not an attribute"));
      }
    }
    return new EntryOutcomes(
        Waves.run(
            request.entries(),
            copy ->
                CopiedEntry.namesEntries(copy, directory.schema())
                    ? Waves.ALONE
                    : Undeletes.dn(copy.dn()).size(),
            this::recover));
  }

  private EntryOutcome recover(EntryCopy given) {
    EntryOutcome outcome = putBack(given, FIRST_STEP);
    List<String> problems = new ArrayList<>(List.of(outcome.problem()));
    problems.addAll(Namesakes.remove(given, directory, this::wanted).leftOut());
    problems.removeIf(String::isEmpty);
    return new EntryOutcome(outcome.dn(), outcome.done(), String.join("; ", problems));
  }

  private boolean wanted(Attr attr) {
    return whole() || chosen(attr);
  }

  private EntryOutcome putBack(EntryCopy given, int step) {
    if (directory.get(UUID.fromString(given.uuid())) instanceof Entry live) {
      return amend(given, live, "", step);
    } else if (!whole()) {
      return new EntryOutcome(given.dn(), "", "it is deleted; undelete it, or recover all of it");
    }
    EntryCopy safe = Namesakes.remove(given, directory, this::wanted).copy();
    CopiedEntry copy = new CopiedEntry(safe, directory, this::wanted);
    boolean parentComes = request.dryRun() && given.withParent();
    RecycleBin.Item kept = deleted.kept(given);
    if (kept != null && deleted.canUndelete(kept, parentComes)) {
      return undelete(given, kept);
    } else if (kept != null
        && request.waitsForParents()
        && new RecycleBin(directory).isWithinReach(kept)) {
      return new EntryOutcome(kept.dn().toString(), "", "its parent is deleted");
    } else if (directory.get(copy.dn) instanceof Entry holder && !holder.uuid().equals(copy.uuid)) {
      return new EntryOutcome(copy.dn.toString(), "", Undeletes.NAME_TAKEN);
    } else if (!parentComes && directory.get(copy.dn.parent()) == null) {
      return new EntryOutcome(copy.dn.toString(), "", "its parent is deleted; recover that too");
    }
    if (request.dryRun()) {
      return outcome(copy, copy.dn, ADDED);
    }

    ParsedWrite.Original original = deleted.original(given);
    ParsedWrite addition = copy.addition(original);
    MemberChanges members = new MemberChanges(safe, null, directory, this::wanted);
    Map<Long, Dn> names = copy.namesIn(addition);
    List<Mod> mods = new ArrayList<>(addition.mods());
    mods.removeIf(mod -> MemberChanges.covers(mod.attr()));
    mods.addAll(members.take(step, names));
    WriteResult result = save(new ParsedWrite.Add(copy.dn, mods, original), names);
    if (!result.saved()) {
      return isWorthRetrying(result, step)
          ? putBack(given, step / 2)
          : new EntryOutcome(copy.dn.toString(), "", Undeletes.explain(result));
    }
    return !members.isEmpty() && directory.get(copy.uuid) instanceof Entry added
        ? amend(given, added, ADDED, step)
        : outcome(copy, copy.dn, ADDED);
  }

  private EntryOutcome undelete(EntryCopy given, RecycleBin.Item kept) {
    String name = kept.dn().toString();
    if (directory.get(kept.dn()) instanceof Entry holder && holder.id() != kept.id()) {
      return new EntryOutcome(name, "", Undeletes.NAME_TAKEN);
    } else if (request.dryRun()) {
      return new EntryOutcome(name, "undeleted", "");
    }
    WriteResult result =
        writes.write(new ParsedWrite.Undelete(kept.dn(), kept.id()), WriteOptions.NONE);
    return directory.get(kept.id()) instanceof Entry back
        ? amend(given, back, result.saved() ? "undeleted" : "", FIRST_STEP)
        : new EntryOutcome(name, "", Undeletes.explain(result));
  }

  private EntryOutcome amend(EntryCopy given, Entry live, String done, int step) {
    EntryCopy safe = Namesakes.remove(given, directory, this::wanted).copy();
    CopiedEntry copy = new CopiedEntry(safe, directory, this::wanted);
    Predicate<Attr> amended = attr -> whole() ? comesWithWhole(attr, copy, live) : chosen(attr);
    MemberChanges members = new MemberChanges(safe, live, directory, amended);
    List<Mod> mods =
        new ArrayList<>(copy.differences(live, amended.and(attr -> !MemberChanges.covers(attr))));
    List<Mod> written = new ArrayList<>();
    while (!mods.isEmpty() || !members.isEmpty()) {
      Map<Long, Dn> names = copy.namesIn(new ParsedWrite.Modify(live.dn(), mods));
      names.put(live.id(), live.dn());
      mods.addAll(members.take(step, names));
      if (!request.dryRun() && !mods.isEmpty()) {
        WriteResult result = save(new ParsedWrite.Modify(live.dn(), List.copyOf(mods)), names);
        if (!result.saved()) {
          return isWorthRetrying(result, step) && directory.get(live.id()) instanceof Entry now
              ? amend(given, now, and(done, written), step / 2)
              : new EntryOutcome(
                  live.dn().toString(), and(done, written), Undeletes.explain(result));
        }
      }
      written.addAll(mods);
      mods.clear();
    }
    return outcome(copy, live.dn(), and(done, written));
  }

  /** Unless they are asked for, an old password must not work again, nor a lock be lifted. */
  private static boolean comesWithWhole(Attr attr, CopiedEntry copy, Entry live) {
    if (live.id() == EntryId.SCHEMA) {
      return attr.type().operational() && attr.type().userModifiable();
    }
    Rdn rdn = live.dn().rdn();
    return !attr.type().operational()
        && !ReadAccess.secret(attr.type())
        && (rdn.equals(copy.dn.rdn()) || !copy.names(attr, rdn));
  }

  private WriteResult save(ParsedWrite update, Map<Long, Dn> names) {
    return writes.reproduce(update, WriteOptions.ifStillNamed(names), "recover");
  }

  private static boolean isWorthRetrying(WriteResult result, int step) {
    return step > 1 && OUTDATED.contains(result.code());
  }

  private static String and(String done, List<Mod> mods) {
    String more = CopiedEntry.describe(mods);
    return mods.isEmpty() || done.endsWith(more)
        ? done
        : done + (done.isEmpty() ? "" : ", and ") + more;
  }

  private static EntryOutcome outcome(CopiedEntry copy, Dn dn, String done) {
    return new EntryOutcome(dn.toString(), done, copy.remarks());
  }

  private boolean whole() {
    return request.attributes().isEmpty();
  }

  private boolean chosen(Attr attr) {
    return request.attributes().stream()
        .anyMatch(name -> directory.schema().attr(name).type().equals(attr.type()));
  }
}
