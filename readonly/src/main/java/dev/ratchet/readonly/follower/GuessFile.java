package dev.ratchet.readonly.follower;

import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.platform.Periodic;
import dev.ratchet.security.signin.GuessExchange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Keeps the counts of wrong passwords through a restart. A full server gets them back from its
 * peers, but a read-only one may have none in reach. No sign-in waits for the disk.
 */
final class GuessFile implements AutoCloseable {
  private static final long PAUSE_MILLIS = 100;

  private final Path file;
  private final GuessExchange guesses;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("guess-file").daemon().factory());
  private long savedChange;
  private boolean erased;

  /**
   * A disk that may have gone back lacks the sign-ins that have ended its counts. So do counts that
   * are not {@code shared}, which are therefore never kept.
   */
  GuessFile(Path file, GuessExchange guesses, boolean suspect, boolean shared) throws IOException {
    this.file = file;
    this.guesses = guesses;
    erased = !shared;
    if (suspect || !shared) {
      ReadOnlyDirectory.erase(file);
    }
    ReadOnlyDirectory.load(file).ifPresent(in -> guesses.take(in.bytes(), _ -> true));
    Periodic.schedule(timer, "guess-file", PAUSE_MILLIS, this::save);
  }

  private synchronized void save() {
    if (!erased && guesses.lastChange() > savedChange) {
      long change = guesses.lastChange();
      if (ReadOnlyDirectory.trySave(file, new ByteWriter().bytes(guesses.all().bytes()))) {
        savedChange = change;
      }
    }
  }

  synchronized void erase() {
    erased = true;
    ReadOnlyDirectory.erase(file);
  }

  @Override
  public void close() {
    timer.close();
    save();
  }
}
