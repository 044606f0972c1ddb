package dev.ratchet.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.ratchet.disk.FileCheck;
import dev.ratchet.platform.Failures;
import dev.ratchet.transfer.storage.Damage;
import dev.ratchet.transfer.storage.Storage;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Reads all of a run's files in the background, again and again, so that damage is found while
 * other servers are still sound, and not only when a client needs the damaged part.
 */
final class Scrubber {
  private static final long BYTES_A_MILLI = 16 << 10;

  /** Leaves a start's first seconds to the clients. */
  private static final long FIRST_REST_MILLIS = 5_000;

  private static final long LEAST_REST_MILLIS = 20_000;

  /** A rest is this many times as long as the pass before it: about a day for 25 GB. */
  private static final int REST_FACTOR = 50;

  private static final long STEP_MILLIS = 250;

  private final Run run;
  private final Storage storage;
  private final AtomicLong scrubbedBytes;

  Scrubber(Run run, Storage storage, AtomicLong scrubbedBytes) {
    this.run = run;
    this.storage = storage;
    this.scrubbedBytes = scrubbedBytes;
  }

  /** The thread ends with the run. */
  void start() {
    Thread.ofPlatform().name("scrub").daemon().start(this::scrub);
  }

  private void scrub() {
    rest(FIRST_REST_MILLIS, () -> false);
    while (storage.isOpen()) {
      long seeds = storage.seedsGiven();
      long millis = pass();
      rest(LEAST_REST_MILLIS, () -> false);
      // A server that has refused a copy of these files does not say why.
      rest(REST_FACTOR * millis - LEAST_REST_MILLIS, () -> storage.seedsGiven() > seeds);
    }
  }

  /** Returns how long it has paused for the bytes that it read. */
  private long pass() {
    long before = scrubbedBytes.get();
    try {
      List<FileCheck> checks = storage.checks(this::restAfter);
      // So that a server that restarts often still gets to every file.
      Collections.shuffle(checks);
      for (int i = 0; i < checks.size() && storage.isOpen(); i++) {
        try {
          restAfter(checks.get(i).run());
        } catch (IOException | RuntimeException e) {
          report(e);
        }
      }
    } catch (IOException | RuntimeException e) {
      report(e);
    }
    return (scrubbedBytes.get() - before) / BYTES_A_MILLI;
  }

  private void report(Exception e) {
    if (Damage.isDamage(e)) {
      run.fail(e);
    } else if (storage.isOpen()) {
      System.getLogger(Scrubber.class.getName())
          .log(Level.WARNING, "the scrub will try again: " + Failures.describe(e));
    }
  }

  /** Says whether the files are still open. */
  private boolean restAfter(long bytes) {
    scrubbedBytes.addAndGet(bytes);
    rest(bytes / BYTES_A_MILLI, () -> false);
    return storage.isOpen();
  }

  private void rest(long millis, BooleanSupplier enough) {
    for (long left = millis;
        left > 0 && storage.isOpen() && !enough.getAsBoolean();
        left -= STEP_MILLIS) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(Math.min(left, STEP_MILLIS)));
    }
  }
}
