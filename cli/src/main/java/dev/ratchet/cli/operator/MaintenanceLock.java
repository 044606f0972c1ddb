package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.client.AllAtOnce;
import dev.ratchet.platform.Wording;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Keeps apart runs of {@code ratchet maintain} that share no progress file. A run claims every
 * server that answers, and goes on telling them that it lives.
 */
final class MaintenanceLock implements AutoCloseable {
  private static final Duration RENEWAL = Duration.ofSeconds(3);

  private final AdminClient client;
  private final List<Member> servers;
  private final String run;
  private final Duration patience;
  private final Thread renewer = Thread.ofPlatform().daemon().unstarted(this::renew);
  private boolean closed;

  /** Any server that is drained then belongs to the other run. */
  static final class Taken extends IOException {
    private static final long serialVersionUID = 1;

    private Taken(String other) {
      super(
          "another run is still going: "
              + Wording.safe(other)
              + ". After it, run this again with --resume");
    }
  }

  MaintenanceLock(AdminClient client, ClusterReport cluster, String run, Duration patience) {
    this.client = client;
    this.run = run;
    this.patience = patience;
    servers =
        cluster.servers().stream()
            .filter(ServerReport::answered)
            .map(ServerReport::server)
            .toList();
  }

  /**
   * Waits until no other run has a claim. It comes before each wave too, since the claims of a run
   * that was paused may have passed to another.
   */
  void hold() throws IOException, InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    for (boolean told = false;
        tell("maintenance").orElse(null) instanceof String other;
        told = true) {
      if (!renewer.isAlive()) {
        var _ = tell("maintenance/end");
      }
      if (System.nanoTime() - deadline > 0) {
        throw new Taken(other);
      } else if (!told) {
        System.err.println("Waiting for another run: " + Wording.safe(other));
      }
      Thread.sleep(RENEWAL.plusMillis(ThreadLocalRandom.current().nextLong(RENEWAL.toMillis())));
    }
    if (renewer.getState() == Thread.State.NEW) {
      renewer.start();
    }
  }

  private void renew() {
    try {
      while (true) {
        Thread.sleep(RENEWAL);
        var _ = tell("maintenance");
      }
    } catch (IOException | InterruptedException e) {
      // The run has ended.
    }
  }

  /** Returns another run that has a claim. */
  private synchronized Optional<String> tell(String path) throws IOException {
    return AllAtOnce.map(closed ? List.<Member>of() : servers, server -> tell(server, path))
        .stream()
        .filter(holder -> !holder.equals(run))
        .findAny();
  }

  private String tell(Member server, String path) {
    try {
      return client
          .ask(server.adminUrl(), path + "?run=" + AdminClient.encode(run), "", Note.class)
          .message();
    } catch (IOException downOrOfAnEarlierRelease) {
      return run;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    var _ = tell("maintenance/end");
    closed = true;
    renewer.interrupt();
  }
}
