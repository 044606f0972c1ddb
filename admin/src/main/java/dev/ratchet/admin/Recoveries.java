package dev.ratchet.admin;

import dev.ratchet.admin.api.Undo.EntryCopy;
import dev.ratchet.admin.api.Undo.EntryOutcome;
import dev.ratchet.admin.api.Undo.EntryOutcomes;
import dev.ratchet.admin.api.Undo.Recovery;
import dev.ratchet.directory.Directory;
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
import dev.ratchet.security.ReadAccess;
import java.util.ArrayList;
import java.util.List;

/** Puts a backup's entries or attributes back, by ordinary replicated writes. */
final class Recoveries {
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
    EntryOutcome outcome = putBack(given);
    List<String> problems = new ArrayList<>(List.of(outcome.problem()));
    problems.addAll(Namesakes.remove(given, directory, this::wanted).leftOut());
    problems.removeIf(String::isEmpty);
    return new EntryOutcome(outcome.dn(), outcome.done(), String.join("; ", problems));
  }

  private CopiedEntry read(EntryCopy given) {
    return new CopiedEntry(
        Namesakes.remove(given, directory, this::wanted).copy(), directory, this::wanted);
  }

  private boolean wanted(Attr attr) {
    return whole() || chosen(attr);
  }

  private EntryOutcome putBack(EntryCopy given) {
    CopiedEntry copy = read(given);
    if (directory.get(copy.uuid) instanceof Entry live) {
      return amend(copy, live, "");
    } else if (!whole()) {
      return new EntryOutcome(given.dn(), "", "it is deleted; undelete it, or recover all of it");
    }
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
    return save(copy, copy.addition(deleted.original(given)), "", "added again");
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
        ? amend(read(given), back, result.saved() ? "undeleted" : "")
        : new EntryOutcome(name, "", Undeletes.explain(result));
  }

  /** Unless they are asked for, an old password must not work again, nor a lock be lifted. */
  private EntryOutcome amend(CopiedEntry copy, Entry live, String done) {
    boolean renamed = !live.dn().rdn().equals(copy.dn.rdn());
    List<Mod> mods =
        copy.differences(
            live,
            attr ->
                whole()
                    ? !attr.type().operational()
                        && !ReadAccess.secret(attr.type())
                        && !(renamed && copy.names(attr, live.dn().rdn()))
                    : chosen(attr));
    if (mods.isEmpty()) {
      return outcome(copy, live.dn(), done);
    }

    return save(
        copy,
        new ParsedWrite.Modify(live.dn(), mods),
        done,
        (done.isEmpty() ? "" : done + ", and ") + CopiedEntry.describe(mods));
  }

  private EntryOutcome save(
      CopiedEntry copy, ParsedWrite update, String doneBefore, String doneAfter) {
    if (!request.dryRun()) {
      WriteResult result = writes.reproduce(update, "recover");
      if (!result.saved()) {
        return new EntryOutcome(update.dn().toString(), doneBefore, Undeletes.explain(result));
      }
    }
    return outcome(copy, update.dn(), doneAfter);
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
