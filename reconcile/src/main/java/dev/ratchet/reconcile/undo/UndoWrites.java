package dev.ratchet.reconcile.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.NamedValues;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.history.AuthorFilter;
import dev.ratchet.history.History;
import dev.ratchet.history.Query;
import dev.ratchet.reconcile.api.Plans;
import dev.ratchet.reconcile.api.Undoing;
import dev.ratchet.reconcile.api.Undoing.Line;
import dev.ratchet.reconcile.plan.MovePlanner.Move;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.Name;
import dev.ratchet.write.PosixNumber;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Makes an undo's writes, or in a dry run only checks them. Each is worked out again from the entry
 * as it is then, and is backdated, so it loses to whatever others write meanwhile on any server.
 */
record UndoWrites(
    Directory directory,
    History history,
    Query undone,
    EntryUses uses,
    OperatorWrites writes,
    boolean dryRun) {
  static final String UNKNOWN_CHANGE = "it has a change that the history lacks";

  private static final int TRIES = 8;
  private static final long PAUSE_NANOS = Duration.ofMillis(50).toNanos();
  private static final WriteOptions PERMISSIVE = new WriteOptions(null, false, false, true, false);
  private static final Set<ResultCode> WORTH_ANOTHER_TRY =
      Set.of(
          ResultCode.ASSERTION_FAILED,
          ResultCode.NO_SUCH_OBJECT,
          ResultCode.BUSY,
          ResultCode.UNAVAILABLE);

  /** One step for an entry. It gives the lines to report, or throws what refused a write. */
  interface Step {
    List<Line> take(Subject subject) throws LDAPException;
  }

  AuthorFilter author() {
    return Objects.requireNonNull(undone.author());
  }

  /**
   * Takes the step, and takes it again while others' writes come between. Whatever fails is this
   * entry's problem, and stops no other.
   */
  List<Line> attempt(long id, Supplier<Dn> name, Step step) {
    String problem = "the recycle bin no longer has it";
    for (int tries = 0; tries < TRIES; tries++) {
      Entry live = directory.get(id);
      Tombstone kept = live == null ? Tombstone.of(directory, id) : null;
      Entry entry = kept != null ? kept.undeletedAnywhere() : live;
      try {
        if (entry == null) {
          break;
        }
        if (Subject.read(entry, kept, directory, history, undone, uses)
            instanceof Subject subject) {
          return step.take(subject);
        }
        problem = UNKNOWN_CHANGE;
        history.catchUp();
      } catch (LDAPException refused) {
        problem = Undeletes.explain(WriteResult.refused(refused, 0));
        if (!WORTH_ANOTHER_TRY.contains(refused.getResultCode())) {
          break;
        }
        LockSupport.parkNanos(tries * PAUSE_NANOS);
      } catch (RuntimeException fault) {
        problem = "the server failed on it: " + fault;
        break;
      }
    }
    return List.of(new Line(Undoing.Kind.PROBLEM, name.get().toString(), problem));
  }

  /** False if someone's change since the plan has made the move wrong. */
  boolean move(Move move, Subject subject) throws LDAPException {
    if (dryRun) {
      return true;
    }
    if (!(subject.move(author()) instanceof Move due)
        || !(move.spare() || Objects.equals(due.to(), move.to()))) {
      return false;
    }
    Entry entry = subject.entry();
    if (!(move.to() instanceof Name to)) {
      save(new ParsedWrite.Delete(entry.dn()), WriteOptions.ifUnchanged(List.of(entry)));
      return true;
    }
    if (!(directory.get(to.parent()) instanceof Entry parent)) {
      throw new LDAPException(ResultCode.UNWILLING_TO_PERFORM, "its parent is deleted");
    }
    Dn dn = parent.dn().child(Rdn.of(to.rdn()));
    WriteOptions options = WriteOptions.ifStillNamed(Map.of(parent.id(), parent.dn()));
    if (subject.tombstone() != null) {
      save(new ParsedWrite.Undelete(dn, entry.id(), formerNumbers(subject), true), options);
      // An undelete keeps the spelling of the name under which the entry was deleted.
      if (directory.get(entry.id()) instanceof Entry back
          && back.dn().equals(dn)
          && !back.name().rdn().equals(to.rdn())) {
        rename(back, dn, subject, options);
      }
    } else {
      rename(entry, dn, subject, options);
    }
    return true;
  }

  private void rename(Entry entry, Dn dn, Subject subject, WriteOptions options)
      throws LDAPException {
    save(
        new ParsedWrite.Rename(entry.dn(), dn, !hadValuesOfName(subject)),
        options.unlessChanged(List.of(entry)).backdated(Long.MAX_VALUE));
  }

  private static Map<Attr, List<byte[]>> formerNumbers(Subject subject) {
    Map<Attr, List<byte[]>> numbers = new HashMap<>();
    for (PosixNumber number : PosixNumber.values()) {
      if (subject.formerNumber(number) instanceof byte[] former) {
        numbers.put(number.type().attr(), List.of(former));
      }
    }
    return numbers;
  }

  /** Whether the author named the entry by a value that it had already, which must then stay. */
  private boolean hadValuesOfName(Subject subject) {
    Rdn rdn = Rdn.of(subject.entry().name().rdn());
    return !rdn.toString().endsWith(subject.entry().uuid().toString())
        && subject.past().attributes().entrySet().stream()
            .noneMatch(each ->
                each.getValue().unwanted().stream()
                    .anyMatch(value ->
                        NamedValues.isPartOf(
                            rdn, directory.schema().attr(each.getKey()).type(), value)));
  }

  /** Returns why it was refused, or empty. */
  String renumber(Plans.Renumbering step) {
    List<ParsedWrite.Renumber.Move> moves = new ArrayList<>();
    PosixNumber number = step.moves().getFirst().number();
    long[] version = {0};
    for (Plans.Move move : dryRun ? List.<Plans.Move>of() : step.moves()) {
      if (directory.get(UUID.fromString(move.uuid())) instanceof Entry live) {
        var _ =
            attempt(
                live.id(),
                live::dn,
                subject -> {
                  if ((subject.past().wouldBeDeleted() && subject.past().usedBy() == null)
                      || Arrays.equals(subject.formerNumber(number), move.to().getBytes(UTF_8))) {
                    moves.add(
                        new ParsedWrite.Renumber.Move(
                            live.id(), live.dn(), move.to().getBytes(UTF_8)));
                    version[0] =
                        Math.max(version[0], subject.entry().version(number.type().name()));
                  }
                  return List.of();
                });
      }
    }
    try {
      if (moves.size() == step.moves().size()) {
        save(
            new ParsedWrite.Renumber(number.type().attr(), moves),
            WriteOptions.NONE.backdated(version[0] + 1));
      } else if (!dryRun) {
        return "numbers have changed meanwhile; run the command again";
      }
      return "";
    } catch (LDAPException refused) {
      return Undeletes.explain(WriteResult.refused(refused, 0));
    }
  }

  void edit(Entry entry, ValueUndo plan) throws LDAPException {
    try {
      editAll(entry, plan);
    } catch (LDAPException refused) {
      if (WORTH_ANOTHER_TRY.contains(refused.getResultCode()) || !plan.keepOnlyWhatShutsOut()) {
        throw refused;
      }
      plan.problems.add(Undeletes.explain(WriteResult.refused(refused, 0)));
      editAll(entry, plan);
    }
  }

  private void editAll(Entry entry, ValueUndo plan) throws LDAPException {
    plan.names.put(entry.id(), entry.dn());
    if (dryRun) {
      rehearse(entry, plan.mods);
      for (ValueUndo.Part part : plan.memberParts) {
        rehearse(entry, part.mods());
      }
      return;
    }
    WriteOptions named = PERMISSIVE.unlessRenamed(plan.names);
    // After the first write, and in a group, which always has someone joining, the versions alone
    // protect others' changes.
    List<ValueUndo.Part> parts = plan.parts();
    if (!parts.isEmpty()) {
      save(
          new ParsedWrite.Modify(entry.dn(), parts.removeFirst().mods()),
          named.unlessChanged(List.of(entry)).backdated(Long.MAX_VALUE));
    }
    parts.addAll(plan.memberParts);
    for (ValueUndo.Part part : parts) {
      save(new ParsedWrite.Modify(entry.dn(), part.mods()), named.backdated(part.version() + 1));
    }
  }

  void giveUp(Entry entry, List<Mod> removals) throws LDAPException {
    if (!dryRun) {
      save(
          new ParsedWrite.Modify(entry.dn(), removals),
          PERMISSIVE.unlessChanged(List.of(entry)).backdated(Long.MAX_VALUE));
    }
  }

  private void rehearse(Entry entry, List<Mod> mods) throws LDAPException {
    if (!mods.isEmpty()) {
      var _ =
          writes
              .security()
              .writes()
              .rehearse(
                  writes.caller(),
                  new ParsedWrite.Modify(entry.dn(), mods),
                  entry,
                  directory.schema());
    }
  }

  private void save(ParsedWrite update, WriteOptions options) throws LDAPException {
    WriteResult result = writes.reproduce(update, options, "undo", UndoSpan.of(undone).subject());
    if (!result.saved()) {
      throw new LDAPException(result.code(), result.message());
    }
  }
}
