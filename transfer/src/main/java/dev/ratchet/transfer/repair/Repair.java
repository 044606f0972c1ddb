package dev.ratchet.transfer.repair;

import dev.ratchet.directory.Directory;
import dev.ratchet.disk.DamagedState;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.Folder;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.NewerFormatException;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.replication.join.Salvage;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.store.DamagedStoreException;
import dev.ratchet.store.StoreCheck;
import dev.ratchet.store.StoreCopy;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.transfer.storage.DamagedData;
import dev.ratchet.transfer.storage.Verification;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides, before each run, what becomes of a state that was found damaged. If its store is sound
 * and enough of the rest, those become a new state. Otherwise it stays as it is, out of service,
 * until a verified copy that covers it has replaced it.
 */
public final class Repair {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final long CACHE_BYTES = 32 << 20;

  /** Damage that an examination cannot find is forgiven once in this time. */
  private static final long PROBATION_MILLIS = 3_600_000;

  private static final long FIRST_PATIENCE_MILLIS = 20_000;

  private final LongSupplier uptimeMillis;
  private long patienceMillis = FIRST_PATIENCE_MILLIS;
  private long forgivenAt = -PROBATION_MILLIS;

  /** How far a store's changes go. Those up to {@code reachedUsn} may be there in part. */
  private record StoreState(
      boolean sound,
      List<StoreCheck.Table> badTables,
      long servedUsn,
      long appliedUsn,
      long reachedUsn) {}

  public Repair(LongSupplier uptimeMillis) {
    this.uptimeMillis = uptimeMillis;
  }

  /** Returns what remains of a state that needs a peer's copy, and null if it has been mended. */
  public @Nullable DamagedData attempt(DataDirectory data, Folder folder, String damage)
      throws IOException {
    data.sweep();
    Path entries = DataDirectory.entriesOf(folder);
    StoreState store = examine(entries);
    DamagedState state =
        new DamagedState(folder, damage, store.servedUsn, new SalvagedLayers(entries));
    forgivenAt = store.sound ? forgivenAt : -PROBATION_MILLIS;
    boolean recurs = state.looksSound() && uptimeMillis.getAsLong() - forgivenAt < PROBATION_MILLIS;
    if (store.sound && !recurs && data.isOurs(folder) && mend(data, state, store, entries)) {
      forgivenAt = state.looksSound() ? uptimeMillis.getAsLong() : forgivenAt;
      LOG.log(
          Level.WARNING,
          state.hasGap()
              ? "the entries are sound, and are kept. The journal now begins after its damage, at USN "
                  + state.soundAfterUsn()
              : "the entries and the journal are sound, and are kept");
      return null;
    }
    LOG.log(
        Level.WARNING,
        "the damaged files stay until a peer has given a sound copy of all they held");
    DamagedData damaged = new DamagedData(state, entries, store.badTables, patienceMillis);
    patienceMillis = Math.min(2 * patienceMillis, PROBATION_MILLIS);
    return damaged;
  }

  private static StoreState examine(Path entries) throws IOException {
    List<StoreCheck.Table> bad;
    boolean sound;
    try {
      bad = Verification.badTables(entries);
      sound = bad.isEmpty();
    } catch (DamagedStoreException e) {
      bad = List.of();
      sound = false;
    }
    try {
      Directory store = Directory.open(entries, StoreSettings.forMemory(CACHE_BYTES));
      try {
        return new StoreState(
            sound, bad, store.servedUsn(), store.appliedUsn(), store.reachedUsn());
      } finally {
        store.abandon();
      }
    } catch (DamagedStoreException e) {
      return new StoreState(false, bad, 0, 0, 0);
    }
  }

  private static boolean mend(
      DataDirectory data, DamagedState state, StoreState store, Path entries) throws IOException {
    Optional<byte[]> summary =
        state.hasGap()
            ? new Salvage(state).summaryWithoutDamage(store.appliedUsn)
            : state.summary();
    if (!state.hasJournal() || (state.hasGap() && summary.isEmpty())) {
      return false;
    }
    FileDisk staged =
        data.stageSoundPart(
            state, summary, target -> StoreCopy.link(entries, target), JournalListener.NONE);
    boolean fits = false;
    try {
      fits = fitsTogether(staged, store);
    } finally {
      if (!fits) {
        data.discard(staged);
      }
    }
    if (fits) {
      data.switchToSoundPart(staged);
    }
    return fits;
  }

  private static boolean fitsTogether(FileDisk disk, StoreState store) {
    try {
      Ledger ledger = Ledger.open(disk);
      return ledger.trimmedUsn() <= store.appliedUsn
          && Math.max(store.appliedUsn, store.reachedUsn) <= ledger.lastUsn();
    } catch (NewerFormatException e) {
      throw e;
    } catch (MalformedException differentMoments) {
      return false;
    }
  }
}
