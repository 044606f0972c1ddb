package dev.ratchet.server;

import dev.ratchet.platform.ServerLog;
import dev.ratchet.transfer.storage.DamagedData;
import dev.ratchet.transfer.storage.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.DirectoryIteratorException;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps an eye on each run's files: whether they are in place and have room, and their upkeep. */
final class DiskWatch implements Runnable {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final long WATCH_MILLIS = 100;
  private static final int WATCHES_PER_MEASURE = 100;

  final AtomicLong scrubbedBytes = new AtomicLong();
  private final Server server;
  private final Supervisor supervisor;

  DiskWatch(Server server, Supervisor supervisor) {
    this.server = server;
    this.supervisor = supervisor;
  }

  @Override
  public void run() {
    Run measured = null;
    Run tended = null;
    boolean hadRoom = true;
    for (long pass = 0; supervisor.pause(WATCH_MILLIS); pass++) {
      Run current = supervisor.run().orElse(null);
      Storage storage = current == null ? null : current.storage().orElse(null);
      if (current == null || storage == null || !current.checkInPlace()) {
        continue;
      }
      if (current != tended && startUpkeep(current, storage)) {
        tended = current;
      }
      if (current.serving()) {
        followSettings(current, storage);
      }
      try {
        storage.survey(current != measured || pass % WATCHES_PER_MEASURE == 0);
        measured = current;
      } catch (IOException | UncheckedIOException | DirectoryIteratorException passing) {
        // The size is only an estimate, and the next pass takes it again.
      }
      if (hadRoom != storage.disk().hasRoom()) {
        hadRoom = !hadRoom;
        LOG.log(
            hadRoom ? Level.INFO : Level.WARNING,
            hadRoom
                ? "the disk has room again"
                : "the disk has less than min-free-space: taking no writes or changes until it has");
      }
    }
  }

  private void followSettings(Run current, Storage storage) {
    try {
      storage.directory().ifPresent(server::followSettings);
    } catch (RuntimeException e) {
      current.fail(e);
    }
  }

  /** Starts the thread that looks after a run's files. False if the run is not ready for it. */
  private boolean startUpkeep(Run current, Storage storage) {
    DamagedData damaged = storage.damaged().orElse(null);
    // A server at its gate may be waiting for a damaged peer, which refuses its damaged copies.
    if (current.serving() || (storage.seedsGiven() > 0 && storage.directory().isPresent())) {
      new Scrubber(current, storage, scrubbedBytes).start();
      return true;
    }
    if (damaged != null) {
      new TableExchange(server, current, storage, damaged).start();
      return true;
    }
    return false;
  }
}
