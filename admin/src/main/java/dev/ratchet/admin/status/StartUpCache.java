package dev.ratchet.admin.status;

import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.platform.ShellCommand;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Makes a new start-up cache if the launcher has found none that fits this JDK. */
public final class StartUpCache {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final String MISSING = System.getProperty("ratchet.missing-cache", "");

  /** A server that has just opened is still compiling, and taking its clients back. */
  private static final Duration DELAY = Duration.ofSeconds(15);

  private static final Duration LOOK = Duration.ofSeconds(1);
  private static final Duration LIMIT = Duration.ofMinutes(30);
  private static final Duration RETRY = Duration.ofHours(1);

  private StartUpCache() {}

  /** Empty if the next start has a cache. */
  public static String warning() {
    return MISSING.isEmpty() || Files.exists(Path.of(MISSING))
        ? ""
        : "It has no start-up cache for this Java, so it starts more slowly. It makes one in the background: take snapshots after that.";
  }

  public static void renewIfMissing(BooleanSupplier serving) {
    if (!warning().isEmpty()) {
      LOG.log(
          Level.WARNING,
          "the start-up cache was made for another Java or build; making a new one once this server serves");
      Thread.ofPlatform()
          .name("renew-cache")
          .daemon()
          .start(() -> {
            while (!serving.getAsBoolean()) {
              LockSupport.parkNanos(LOOK.toNanos());
            }
            for (Duration pause = DELAY; !warning().isEmpty(); pause = RETRY) {
              LockSupport.parkNanos(pause.toNanos());
              renew();
            }
          });
    }
  }

  private static void renew() {
    try {
      new ShellCommand("\"$RATCHET_HOME/lib/renew-cache\"", LIMIT)
          .run(
              Map.of(
                  "RATCHET_HOME",
                  System.getProperty("ratchet.home"),
                  "JAVA_HOME",
                  System.getProperty("java.home")));
      LOG.log(Level.INFO, "the next start will use the new cache " + MISSING);
    } catch (IOException e) {
      LOG.log(
          Level.WARNING,
          "cannot make a start-up cache, and trying again in an hour: " + Failures.describe(e));
    }
  }
}
