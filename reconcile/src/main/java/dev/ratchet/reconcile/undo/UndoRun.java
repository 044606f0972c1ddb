package dev.ratchet.reconcile.undo;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.history.History;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * What holds for one run of an undo, and the way in which all its steps read and write.
 *
 * @param written gets the entries that it writes, from any thread
 */
record UndoRun(
    Directory directory,
    History history,
    UndoSpan span,
    UndoScope scope,
    Set<AttributeType> unique,
    OperatorWrites writes,
    boolean dryRun,
    boolean liftsBars,
    Sites sites,
    Set<Long> written,
    long startMillis) {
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

  /** It reads what it needs anew on each try, and throws what refused a write. */
  interface Step {
    void take() throws LDAPException;
  }

  /**
   * Takes the step, and takes it again while others' writes come between. Returns why it failed, or
   * null. Whatever fails is this step's problem, and stops no other.
   */
  @Nullable String attempt(Step step) {
    for (int tries = 1; ; tries++) {
      try {
        EventReader.withRoom(step);
        return null;
      } catch (UnreadableException unread) {
        return unread.getMessage();
      } catch (LDAPException refused) {
        if (tries == TRIES || !WORTH_ANOTHER_TRY.contains(refused.getResultCode())) {
          return Undeletes.explain(WriteResult.refused(refused, 0));
        }
        LockSupport.parkNanos((tries - 1) * PAUSE_NANOS);
      } catch (RuntimeException fault) {
        return "the server failed on it: " + fault;
      }
    }
  }

  static final class UnreadableException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UnreadableException(String message) {
      super(message, null, false, false);
    }
  }

  /** The entry as it is now. Only a {@link Step} may ask. */
  Subject read(long id) {
    for (int tries = 0; tries < TRIES; tries++) {
      Entry live = directory.get(id);
      Tombstone kept = live == null ? Tombstone.of(directory, id) : null;
      if (!((kept != null ? kept.undeletedAnywhere() : live) instanceof Entry entry)) {
        throw new UnreadableException("the recycle bin no longer has it");
      } else if (Subject.read(entry, kept, directory, history, scope) instanceof Subject subject) {
        return subject;
      }
      history.catchUp();
    }
    throw new UnreadableException(UNKNOWN_CHANGE);
  }

  /** Records that the span's changes are void. */
  void mark() throws LDAPException {
    if (!dryRun && scope.changesMarks()) {
      Dn config = Objects.requireNonNull(directory.get(EntryId.CONFIG)).dn();
      save(new ParsedWrite.Modify(config, List.of()), WriteOptions.NONE);
    }
  }

  /** Each write is backdated, so it loses to whatever others write meanwhile on any server. */
  void edit(Subject subject, EntryEdits edits) throws LDAPException {
    try {
      editAll(subject, edits);
    } catch (LDAPException refused) {
      if (WORTH_ANOTHER_TRY.contains(refused.getResultCode()) || !edits.keepOnlyWhatShutsOut()) {
        throw refused;
      }
      edits.problems.add(Undeletes.explain(WriteResult.refused(refused, 0)));
      editAll(subject, edits);
    }
  }

  private void editAll(Subject subject, EntryEdits edits) throws LDAPException {
    Entry entry = subject.entry();
    edits.names.put(entry.id(), entry.dn());
    WriteOptions named = PERMISSIVE.unlessRenamed(edits.names);
    // After the first write, and in a group, which always has someone joining, the versions alone
    // protect others' changes. See MemberUndo for why an unheard site takes more writes.
    List<EntryEdits.Part> parts = edits.parts(subject::version, sites.wereHeard() || dryRun);
    if (!parts.isEmpty()) {
      modify(
          entry,
          parts.removeFirst(),
          named.unlessChanged(List.of(entry)).backdated(Long.MAX_VALUE));
    }
    parts.addAll(edits.memberParts);
    for (EntryEdits.Part part : parts) {
      modify(entry, part, named.backdated(part.version() + 1));
    }
  }

  private void modify(Entry entry, EntryEdits.Part part, WriteOptions options)
      throws LDAPException {
    ParsedWrite update = new ParsedWrite.Modify(entry.dn(), part.mods());
    if (dryRun) {
      var _ =
          writes.security().writes().rehearse(writes.caller(), update, entry, directory.schema());
    } else {
      written.add(entry.id());
      save(update, options);
    }
  }

  void save(ParsedWrite update, WriteOptions options) throws LDAPException {
    WriteResult result = writes.reproduce(update, options, "undo", span.subject());
    if (!result.saved()) {
      throw new LDAPException(result.code(), result.message());
    }
  }
}
