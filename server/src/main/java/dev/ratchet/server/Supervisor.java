package dev.ratchet.server;

import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.Folder;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.platform.StartStep;
import dev.ratchet.server.Run.Ending;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.config.Setting;
import dev.ratchet.transfer.repair.Repair;
import dev.ratchet.transfer.storage.Damage;
import dev.ratchet.transfer.storage.DamagedData;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Starts one run after another. Damage is repaired; a mistake in the set-up ends the process; and
 * any other failure, such as a full disk, is tried again until it passes.
 */
final class Supervisor {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final long FIRST_PAUSE_MILLIS = 50;
  private static final long LONGEST_PAUSE_MILLIS = 2_000;

  /** Each run that reaches its peers stays in every vector for good, so those are spaced out. */
  private static final long LONGEST_PAUSE_AFTER_RUN_MILLIS = 30_000;

  /** A starved host times out now and then; an address that swallows packets does so every time. */
  private static final int TIMEOUTS_FORGIVEN_AT_START = 5;

  private static final long LASTED_MILLIS = 20_000;

  private final Server server;
  private final CountDownLatch stopping = new CountDownLatch(1);
  private final AtomicLong runs = new AtomicLong();
  private final AtomicLong failures = new AtomicLong();
  private final AtomicLong damageFound = new AtomicLong();
  private final DiskWatch watch;
  private final Repair repair;
  private volatile @Nullable StartStep<Boolean> thread;
  private volatile @Nullable Run run;
  private volatile String condition = "the server is starting";
  private @Nullable Drain lastDrain;
  private boolean everBegan;
  private boolean lastBegan;

  Supervisor(Server server) {
    this.server = server;
    this.repair = new Repair(server::uptimeMillis);
    this.watch = new DiskWatch(server, this);
  }

  void start() {
    thread = StartStep.start("replica", this::supervise);
    Thread.ofPlatform().name("disk-watch").daemon().start(watch);
    Thread.ofPlatform().name("host-notes").daemon().start(new HostNotes(server, this));
  }

  Optional<Run> run() {
    return Optional.ofNullable(run);
  }

  /** Why there is no run. */
  String condition() {
    return condition;
  }

  long runs() {
    return runs.get();
  }

  long failures() {
    return failures.get();
  }

  long damageFound() {
    return damageFound.get();
  }

  long scrubbedBytes() {
    return watch.scrubbedBytes.get();
  }

  void awaitEnd() throws IOException {
    if (thread != null) {
      thread.get();
    }
  }

  void stop() {
    stopping.countDown();
    run().ifPresent(Run::stop);
    if (thread != null) {
      thread.outcome();
    }
  }

  private boolean supervise() throws IOException {
    long pauseMillis = FIRST_PAUSE_MILLIS;
    try {
      while (stopping.getCount() > 0) {
        long began = server.uptimeMillis();
        switch (oneRun()) {
          case Ending.Stop _ -> LOG.log(Level.INFO, "stopped");
          case Ending.Restart restart -> {
            condition = "the server is restarting: " + restart.reason();
            LOG.log(Level.INFO, restart.reason() + ": dropped all clients, and reopening the disk");
          }
          case Ending.Failure failure -> {
            boolean lasted = server.uptimeMillis() - began > LASTED_MILLIS;
            long longest = lastBegan ? LONGEST_PAUSE_AFTER_RUN_MILLIS : LONGEST_PAUSE_MILLIS;
            pauseMillis = lasted ? FIRST_PAUSE_MILLIS : Math.min(2 * pauseMillis, longest);
            report(failure.cause(), lasted);
            pause(pauseMillis);
          }
        }
      }
      return true;
    } finally {
      condition = "the server has stopped";
      stopping.countDown();
    }
  }

  /** What goes wrong with files that the host has since taken away says nothing of the new ones. */
  private Ending oneRun() {
    lastBegan = false;
    server.clusterSettings().beginRun();
    try {
      byte[] token = server.token().read();
      Ending ending = lockAndRun();
      return ending instanceof Ending.Failure && !Arrays.equals(token, server.token().read())
          ? new Ending.Restart(Run.TOKEN_CHANGED)
          : ending;
    } catch (UncheckedIOException e) {
      return new Ending.Failure(e);
    }
  }

  private Ending lockAndRun() {
    String clusterId = server.secret().clusterId().toString();
    try (DataDirectory data =
        new DataDirectory(server.config().data(), clusterId, server.setup().disk())) {
      Ending ending = runOn(data);
      return ending instanceof Ending.Failure && !data.isInPlace()
          ? new Ending.Restart(Run.DISK_REPLACED)
          : ending;
    } catch (IOException | RuntimeException e) {
      return new Ending.Failure(e);
    }
  }

  private Ending runOn(DataDirectory data) {
    try {
      if (runs.getAndIncrement() == 0) {
        server.setup().checkClientPorts();
      }
      Optional<String> damage = data.damage();
      if (damage.isEmpty()) {
        return live(data, null);
      }
      condition = "the server is examining its damaged data: " + damage.get();
      LOG.log(Level.WARNING, "not serving, because the data directory is damaged: " + damage.get());
      try (Folder folder = data.current()) {
        DamagedData remains = repair.attempt(data, folder, damage.get());
        if (remains != null) {
          return live(data, remains);
        }
      }
      return live(data, null);
    } catch (IOException | RuntimeException e) {
      return new Ending.Failure(e);
    }
  }

  private Ending live(DataDirectory data, @Nullable DamagedData damaged) throws IOException {
    Run next = new Run(server, data, damaged);
    if (lastDrain != null) {
      next.drain().takeOver(lastDrain);
    }
    lastDrain = next.drain();
    run = next;
    if (stopping.getCount() == 0) {
      next.end(new Ending.Stop());
    }
    Ending ending = next.live();
    run = null;
    lastBegan = next.began();
    everBegan |= lastBegan;
    if (ending instanceof Ending.Failure(Throwable cause) && Damage.isDamage(cause)) {
      failures.incrementAndGet();
      damageFound.incrementAndGet();
      data.noteDamage(Failures.describe(cause));
      if (damaged != null) {
        pause(LONGEST_PAUSE_MILLIS);
      }
      return new Ending.Restart("found damage");
    }
    return ending;
  }

  /** Throws if trying again makes no sense. A fault that repeats is told once. */
  private void report(Throwable cause, boolean news) throws IOException {
    Path data = server.config().data();
    boolean full =
        data.toFile().exists()
            && data.toFile().getUsableSpace() < server.config().bytes(Setting.MIN_FREE_SPACE);
    String text = Failures.describe(cause);
    if (RunFailures.isMistake(cause)) {
      throw new ConfigException(text);
    }
    boolean forgiven = Failures.isTimeout(cause) && failures.get() < TIMEOUTS_FORGIVEN_AT_START;
    if (!everBegan && !full && !forgiven) {
      if (RunFailures.isExpected(cause)) {
        throw new IOException(text, cause);
      }
      throw new IllegalStateException(text, cause);
    }
    failures.incrementAndGet();
    String now =
        full
            ? "not serving: the disk of " + data + " is full. Serving resumes when it has room"
            : "not serving: " + text + ". Trying again";
    if (news || !now.equals(condition)) {
      LOG.log(Level.ERROR, now, full || RunFailures.isExpected(cause) ? null : cause);
    }
    condition = now;
  }

  /** False if the server is stopping. */
  boolean pause(long millis) {
    try {
      return !stopping.await(millis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
