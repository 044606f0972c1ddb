package dev.ratchet.server;

import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.write.Writer;
import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Takes one serving run away from its clients, while it goes on replicating. The process's next run
 * takes it over unless there was a revert, so only a reverted or restarted server comes back by
 * itself.
 */
public final class Drain {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);

  public enum Stage {
    NONE,
    /** It still serves, and asks load balancers to send no more clients. */
    ANNOUNCED,
    /** The LDAP ports and all their connections are closed. */
    CLOSED
  }

  private final Server server;
  private final Run run;
  private volatile Stage stage = Stage.NONE;

  /** The token under which the stage holds, or null once the disk has been replaced. */
  private final AtomicReference<byte @Nullable []> token = new AtomicReference<>();

  Drain(Server server, Run run) {
    this.server = server;
    this.run = run;
  }

  /** Comes before the run opens. */
  void takeOver(Drain earlier) {
    stage = earlier.stage;
    token.set(earlier.token.get());
  }

  /** The run has read its token. */
  void endIfReverted(byte[] current) {
    if (!Arrays.equals(token.getAndSet(current), current)) {
      stage = Stage.NONE;
    }
  }

  void diskReplaced() {
    token.set(null);
  }

  public boolean keepsPortsClosed() {
    return stage == Stage.CLOSED;
  }

  Stage stage() {
    return stage;
  }

  /**
   * Waits until that is done. It fails with {@link IllegalStateException} if the run ends first.
   */
  public synchronized void advanceTo(Stage next) {
    if (next != Stage.NONE && !run.serving()) {
      throw new IllegalStateException("the server is not serving");
    } else if (next == Stage.CLOSED && stage == Stage.NONE) {
      throw new IllegalStateException("another command has ended the drain");
    } else if (next == Stage.CLOSED) {
      finishWrites();
    }
    // On the run's own thread, so that it never touches the ports of the next run.
    try {
      server.ask(Optional.of(run), _ -> enter(next)).join();
    } catch (CompletionException e) {
      throw new IllegalStateException(Failures.describe(Objects.requireNonNull(e.getCause())), e);
    }
  }

  /** Takes back an announcement, unless another command has closed the ports since. */
  public synchronized void withdraw() {
    if (stage == Stage.ANNOUNCED) {
      advanceTo(Stage.NONE);
    }
  }

  private Stage enter(Stage next) {
    if (next == stage || (next == Stage.ANNOUNCED && stage == Stage.CLOSED)) {
      return stage;
    }
    if (next == Stage.CLOSED) {
      server.dropClients();
    } else if (stage == Stage.CLOSED && run.serving()) {
      run.openPorts();
      run.writer().ifPresent(Writer::takeWritesAgain);
    }
    LOG.log(
        Level.INFO,
        switch (next) {
          case NONE -> "an operator ended the drain";
          case ANNOUNCED -> "an operator is draining this server, so /ready fails";
          case CLOSED ->
              "drained: the LDAP port is closed until the drain ends, or the next start or revert";
        });
    stage = next;
    return next;
  }

  /** Refuses new writes, lets those under way get their answers, and hands over as the owner. */
  void finishWrites() {
    Optional<OwnerEvents> owner = run.handle().map(Handle::owner);
    owner.ifPresent(OwnerEvents::retire);
    run.writer().ifPresent(Writer::refuseWrites);
    WriteGrace.await(
        run::isEnding,
        () ->
            run.writer().filter(Writer::hasUnfinishedWrites).isPresent()
                || !owner.map(OwnerEvents::hasRetired).orElse(true));
  }
}
