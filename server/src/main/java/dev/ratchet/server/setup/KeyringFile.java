package dev.ratchet.server.setup;

import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.SecretLabel;
import dev.ratchet.platform.Periodic;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.platform.Wording;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A running server's cluster secrets. It follows its file, whether the host or a rotation writes
 * that, but never back to a secret that has been replaced. Any thread.
 */
public final class KeyringFile implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final Duration POLL = Duration.ofSeconds(1);

  /** A rotation takes seconds, and a refused server dials again within seconds. */
  private static final Duration LONG = Duration.ofMinutes(1);

  private final Path directory;
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile Keyring current;
  private volatile long takenNanos = System.nanoTime();
  private volatile String fileFault = "";
  private volatile @Nullable Refused refused;

  private record Refused(SecretLabel needed, long nanos) {}

  public KeyringFile(Path directory) throws IOException {
    this.directory = directory;
    current = Credentials.load(directory);
  }

  public void follow() {
    Periodic watch = new Periodic("secret-watch", () -> closed.getCount() == 0, this::reread);
    Thread.ofPlatform()
        .name("secret-watch")
        .daemon()
        .start(() -> {
          try {
            while (!closed.await(POLL.toMillis(), TimeUnit.MILLISECONDS)) {
              watch.attempt();
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  public Keyring current() {
    return current;
  }

  public UUID clusterId() {
    return current.clusterId();
  }

  /**
   * Durable when it returns. Throws IllegalArgumentException if it would undo a rotation.
   *
   * @param deciding whether no server has taken this step yet. Of two rotations at once, only the
   *     one whose secret is staged here may then go on.
   */
  public synchronized void adopt(Keyring next, boolean deciding) throws IOException {
    current.requireForward(next);
    if (current.stagesLaterThan(next)
        || (deciding && !current.accepts(next.inUse().certificate()))) {
      throw new IllegalArgumentException(
          "another rotation has overtaken this one; when that has ended, run this one again");
    }
    Credentials.replace(directory, next);
    take(next);
  }

  public void outdatedBy(SecretLabel later) {
    Refused last = refused;
    refused = new Refused(later, System.nanoTime());
    if (last == null || last.needed().isReplacedBy(later)) {
      LOG.log(Level.WARNING, shutOut(later));
    }
  }

  /** What an operator has to do about this server's secrets, which those removed servers know. */
  public List<String> alarms(List<String> removed) {
    List<String> alarms = new ArrayList<>();
    if (refused instanceof Refused last
        && !isLongAgo(last.nanos())
        && current.inUse().label().isReplacedBy(last.needed())) {
      alarms.add(shutOut(last.needed()));
    } else if (!removed.isEmpty()) {
      alarms.add(
          "The cluster secret has not been replaced since the removal of %s, so the removed credentials still work%s"
              .formatted(Wording.some(removed), remedy(". Run that removal again, or")));
    } else if (current.rotating() && isLongAgo(takenNanos)) {
      alarms.add("A rotation is unfinished, so the old cluster secret still works" + remedy(""));
    }
    if (!fileFault.isEmpty()) {
      alarms.add(fileFault);
    }
    return alarms;
  }

  private String remedy(String otherWay) {
    return Files.isWritable(directory) && Files.isWritable(directory.resolve(Keyring.FILE_NAME))
        ? otherWay + ": ratchet secret rotate"
        : ". The host supplies the secret read-only, so see: ratchet secret step --help";
  }

  @Override
  public void close() {
    closed.countDown();
  }

  synchronized void reread() {
    String fault = "";
    try {
      Keyring read = Credentials.load(directory);
      if (!read.equals(current)) {
        current.requireForward(read);
        take(read);
      }
    } catch (IOException | IllegalArgumentException e) {
      fault =
          "It ignores its %s, which a restart would need: %s. To mend it, %s."
              .formatted(Keyring.FILE_NAME, e.getMessage(), SecretLabel.REMEDY);
      if (!fault.equals(fileFault)) {
        LOG.log(Level.WARNING, fault);
      }
    }
    fileFault = fault;
  }

  private void take(Keyring next) {
    if (!next.equals(current)) {
      current = next;
      takenNanos = System.nanoTime();
      LOG.log(Level.INFO, "the cluster secret changed: this server " + next);
    }
  }

  private String shutOut(SecretLabel needed) {
    return "This server holds cluster secret %d, but its peers have moved on to secret %d. To let it in, %s into %s. It needs no restart."
        .formatted(
            current.inUse().label().number(),
            needed.number(),
            SecretLabel.REMEDY,
            directory.normalize());
  }

  private static boolean isLongAgo(long nanos) {
    return System.nanoTime() - nanos > LONG.toNanos();
  }
}
