package dev.ratchet.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.migrate.Migrations;
import dev.ratchet.directory.migrate.Repair;
import dev.ratchet.model.Change;
import dev.ratchet.model.Format;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.state.change.Payload;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;

/**
 * Makes the {@link Repair}s of old data. The first server to finish them marks that for the
 * cluster, and no later run looks again, except at what brings old data back: an undelete, or a
 * change from before format 4.
 */
final class Repairs {
  /** The number of repairs that the cluster has had. */
  static final String MARK = "repairs";

  private static final WriteOptions PERMISSIVE = new WriteOptions(null, false, false, true, false);

  private final Writer writer;
  private final Directory directory;
  private final ReplicaHandle replica;
  private final List<Repair> repairs;

  /** The entries that are still to be looked at. */
  private final Set<Long> left = ConcurrentHashMap.newKeySet();

  private volatile long lastOldUsn;
  private long searchedUsn;
  private boolean searched;
  private boolean marked;

  Repairs(Writer writer, Directory directory, ReplicaHandle replica) {
    this.writer = writer;
    this.directory = directory;
    this.replica = replica;
    repairs = Migrations.repairs(new RepairedEntries(directory));
  }

  void journaled(long usn, Change change) {
    if (Payload.format(change.payload()) < Format.FOURTH) {
      lastOldUsn = usn;
    }
  }

  void undeleted(long id) {
    left.add(id);
  }

  /** For one thread at a time. What it cannot do now is left for the next call. */
  void advance() throws InterruptedException, ExecutionException {
    marked = marked || replica.raiseMark(MARK, 0).get() >= repairs.size();
    boolean due = searchedUsn < lastOldUsn || (!marked && !searched);
    if (due && !search()) {
      return;
    }
    for (long id : List.copyOf(left)) {
      if (mend(id)) {
        left.remove(id);
      }
    }
    if (!marked && left.isEmpty()) {
      var _ = replica.raiseMark(MARK, repairs.size());
    }
  }

  private boolean search() {
    long usn = directory.appliedUsn();
    for (Repair repair : repairs) {
      if (!(repair.suspects() instanceof long[] ids)) {
        return false;
      }
      LongStream.of(ids).forEach(left::add);
    }
    searchedUsn = usn;
    searched = true;
    return true;
  }

  private boolean mend(long id) throws InterruptedException, ExecutionException {
    boolean done = true;
    for (Repair repair : repairs) {
      done &= !(directory.get(id) instanceof Entry entry) || repair.mend(entry, this::make);
    }
    return done;
  }

  private ResultCode make(Repair.Mending mending) throws InterruptedException, ExecutionException {
    Entry entry = mending.entry();
    List<Mod> mods =
        mending.edits().stream()
            .map(edit ->
                new Mod(edit.add() ? Mod.Kind.ADD : Mod.Kind.DELETE, edit.attr(), edit.values()))
            .toList();
    WriteOptions options =
        PERMISSIVE
            .unlessRenamed(Map.of(entry.id(), entry.dn()))
            .unlessChanged(mending.ifUnchanged() ? List.of(entry) : List.of());
    return writer
        .write(
            new ParsedWrite.Modify(entry.dn(), mods),
            mending.backdated() ? options.backdated(Long.MAX_VALUE) : options,
            WriteGuard.NONE)
        .get()
        .code();
  }
}
