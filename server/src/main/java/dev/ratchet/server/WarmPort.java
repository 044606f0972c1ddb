package dev.ratchet.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.ratchet.platform.Chores;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.server.warmup.WarmUp;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a young process's LDAP port shut until its code is warm, for as long as its mates take the
 * clients. Those try another server at once, but would wait for a cold one. In a quiet site too few
 * would come to outrun cold code, so it opens at once.
 */
final class WarmPort {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final long LOOK_MILLIS = 50;

  /** A mate that takes longer is no place for more clients. */
  private static final long ANSWER_MILLIS = 250;

  private final Server server;
  private final Run run;
  private final WarmUp warmUp;
  private boolean begun;
  private volatile boolean waits;

  WarmPort(Server server, Run run, WarmUp warmUp) {
    this.server = server;
    this.run = run;
    this.warmUp = warmUp;
  }

  /** For the replica's thread, once the port could open. That gets a turn when the wait ends. */
  boolean waits() {
    if (!begun) {
      begun = true;
      if (server.isLarge() && isWorthIt()) {
        waits = true;
        Thread.ofPlatform().name("warm-port").daemon().start(this::await);
      }
    }
    return waits;
  }

  private boolean isWorthIt() {
    return warmUp.isUnderWay()
        && !Chores.arePutOff()
        && server.uptimeMillis() < warmUp.terms.latestPortMillis();
  }

  private void await() {
    try {
      for (int looks = 0; isWorthIt() && !run.serving() && siteSparesIt(); looks++) {
        if (looks == 0) {
          LOG.log(Level.INFO, "caught up, and warming up while the site's other servers serve");
          warmUp.hurry();
        }
        LockSupport.parkNanos(MILLISECONDS.toNanos(LOOK_MILLIS));
      }
    } catch (CompletionException e) {
      // The run has ended.
    } finally {
      waits = false;
      run.events().post(_ -> {});
    }
  }

  /** A mate that serves may itself be warming up, drained or full, so each is asked. */
  private boolean siteSparesIt() {
    ReplicaStatus status = server.ask(Optional.of(run), Replica::status).join();
    List<String> mates = status.servingMates();
    List<CompletableFuture<Clients>> answers =
        mates.stream()
            .map(mate ->
                server
                    .clientsOf(mate)
                    .exceptionally(_ -> Clients.UNKNOWN)
                    .completeOnTimeout(Clients.UNKNOWN, ANSWER_MILLIS, MILLISECONDS))
            .toList();
    int least = warmUp.terms.leastMates();
    return answers.stream()
                .map(CompletableFuture::join)
                .filter(Clients::takesMore)
                .limit(least)
                .count()
            == least
        && answers.stream()
            .map(CompletableFuture::join)
            .anyMatch(mate -> mate.requestsPerSecond() >= warmUp.terms.leastRequests());
  }
}
