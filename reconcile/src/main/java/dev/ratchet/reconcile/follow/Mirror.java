package dev.ratchet.reconcile.follow;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.reconcile.api.Following.Copies;
import dev.ratchet.reconcile.api.Following.Handling;
import dev.ratchet.reconcile.api.Following.Result;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.api.Undo.EntryOutcome;
import dev.ratchet.reconcile.write.CopiedEntry;
import dev.ratchet.reconcile.write.DeletedCopies;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.reconcile.write.Waves;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.security.signin.OldDirectory;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/** Makes entries the same as those of the server that {@code ratchet follow} follows. */
public record Mirror(Directory directory, OperatorWrites writes) {
  private static final Rdn ADMINISTRATOR = Rdn.of("cn=admin");

  public List<Result> apply(Copies request) {
    new MirroredDefinitions(directory, writes).supply(request.entries());
    DeletedCopies deleted = new DeletedCopies(directory, request.entries());
    Set<String> aside = new HashSet<>(request.aside());
    Set<String> rechecked = new HashSet<>(request.rechecked());
    Set<String> unseen = new HashSet<>(request.passwordUnseen());
    Set<String> met = new HashSet<>();
    // Only a change to an entry that keeps its name can overtake another.
    return Waves.run(
        request.entries(),
        copy -> met.add(copy.uuid()) ? rank(copy) : Waves.ALONE,
        copy ->
            new MirroredEntry(directory, writes, copy)
                .apply(
                    deleted,
                    new Handling(
                        aside.contains(copy.uuid()),
                        rechecked.contains(copy.uuid()),
                        unseen.contains(copy.uuid()))));
  }

  private int rank(EntryCopy copy) {
    if (copy.attributes().isEmpty() || CopiedEntry.namesEntries(copy, directory.schema())) {
      return Waves.ALONE;
    }
    Dn dn = Undeletes.dn(copy.dn());
    return directory.get(UUID.fromString(copy.uuid())) instanceof Entry live
            && !CopiedEntry.isSpelledAlike(live.dn(), dn)
        ? Waves.ALONE
        : dn.size();
  }

  /** A few of the entries that have a password, apart from the administrator. */
  public List<String> somePasswordHolders() {
    Entry base = Objects.requireNonNull(directory.get(EntryId.BASE));
    Filter any = new Filter.Present(Types.USER_PASSWORD.attr());
    Cursor cursor = directory.search(base, Scope.SUBTREE, any, Access.ALL);
    List<String> found = new ArrayList<>();
    while (!cursor.done() && found.size() < 2) {
      if (cursor.next() instanceof Entry entry && !entry.dn().equals(Dn.of(writes.caller().dn()))) {
        found.add(entry.dn().toString());
      }
    }
    return found;
  }

  /**
   * The entryUUIDs of all that came from another server but the administrator, parents first, at 16
   * bytes each.
   */
  public static void writeForeignUuids(Directory directory, OutputStream sink) throws IOException {
    var out = new DataOutputStream(new BufferedOutputStream(sink));
    Entry base = Objects.requireNonNull(directory.get(EntryId.BASE));
    Cursor cursor = directory.search(base, Scope.CHILDREN, Filter.Constant.TRUE, Access.ALL);
    while (!cursor.done()) {
      if (cursor.next() instanceof Entry entry && isFollowed(entry, directory)) {
        out.writeLong(entry.uuid().getMostSignificantBits());
        out.writeLong(entry.uuid().getLeastSignificantBits());
      }
    }
    out.flush();
  }

  static boolean isFollowed(Entry entry, Directory directory) {
    return OldDirectory.gave(entry) && !entry.dn().equals(directory.base().child(ADMINISTRATOR));
  }

  /** For an entry under cn=config. */
  static Result saveSetting(OperatorWrites writes, ParsedWrite update, Map<Long, Dn> names) {
    WriteResult result = writes.reproduce(update, WriteOptions.ifStillNamed(names), "follow");
    String dn = update.dn().toString();
    EntryOutcome outcome =
        result.saved()
            ? new EntryOutcome(dn, "written", "")
            : new EntryOutcome(dn, "", Undeletes.explain(result));
    return new Result(outcome, false, List.of(), List.of(), List.of(), false, result.isUnsure());
  }
}
