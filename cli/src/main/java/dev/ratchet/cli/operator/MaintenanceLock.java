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
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Keeps apart runs of {@code ratchet maintain} that share no progress file. A run claims every
 * server that answers, and goes on telling them that it lives.
 */
final class MaintenanceLock implements AutoCloseable {
  static final String TAKE = "maintenance";
  static final String GIVE_BACK = "maintenance/end";

  private static final Duration RENEWAL = Duration.ofSeconds(3);

  private final Servers servers;
  private final String run;
  private final Duration patience;
  private final Thread renewer = Thread.ofPlatform().daemon().unstarted(this::keepRenewing);

  /** Whether it has had every claim, and has not given way since. */
  private boolean holds;

  interface Servers {
    /** Sends {@link #TAKE} or {@link #GIVE_BACK} to all, and returns each answer's holder. */
    List<String> tell(String path) throws IOException;
  }

  /** Any server that is drained then belongs to the other run. */
  static final class Taken extends IOException {
    private static final long serialVersionUID = 1;

    private Taken(String other) {
      super("another run is still going: " + Wording.safe(other));
    }
  }

  MaintenanceLock(Servers servers, String run, Duration patience) {
    this.servers = servers;
    this.run = run;
    this.patience = patience;
  }

  static MaintenanceLock on(
      AdminClient client, ClusterReport cluster, String run, Duration patience) {
    List<Member> answering =
        cluster.servers().stream()
            .filter(ServerReport::answered)
            .map(ServerReport::server)
            .toList();
    String query = "?run=" + AdminClient.encode(run);
    return new MaintenanceLock(
        path ->
            AllAtOnce.map(answering, server -> tell(client, server, path + query)).stream()
                .flatMap(Optional::stream)
                .toList(),
        run,
        patience);
  }

  /**
   * Waits until no other run has a claim. It comes before each wave too, since the claims of a run
   * that was paused may have passed to another.
   */
  void hold() throws IOException, InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    for (boolean told = false; claim().orElse(null) instanceof String other; told = true) {
      if (System.nanoTime() - deadline >= 0) {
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

  private void keepRenewing() {
    try {
      while (true) {
        Thread.sleep(RENEWAL);
        renew();
      }
    } catch (IOException | InterruptedException e) {
      // The run has ended.
    }
  }

  synchronized void renew() throws IOException {
    if (holds) {
      var _ = claim();
    }
  }

  /**
   * Returns another run that has a claim. A revert can bring back a few claims of a run that has
   * ended, so the holder gives way only to one that has more than it, or as many and a lower name.
   */
  private synchronized Optional<String> claim() throws IOException {
    List<String> holders = servers.tell(TAKE);
    Optional<String> other =
        holders.stream().filter(holder -> !holder.equals(run)).distinct().min(byStrength(holders));
    holds = other.isEmpty() || (holds && byStrength(holders).compare(run, other.get()) < 0);
    if (!holds) {
      var _ = servers.tell(GIVE_BACK);
    }
    return other;
  }

  private static Comparator<String> byStrength(List<String> holders) {
    return Comparator.<String>comparingInt(run -> -Collections.frequency(holders, run))
        .thenComparing(Comparator.naturalOrder());
  }

  /** A run that holds nothing says nothing, since a live one may have its name. */
  synchronized void release() throws IOException {
    if (holds) {
      holds = false;
      var _ = servers.tell(GIVE_BACK);
    }
  }

  private static Optional<String> tell(AdminClient client, Member server, String path) {
    try {
      return Optional.of(client.ask(server.adminUrl(), path, "", Note.class).message());
    } catch (IOException downOrOfAnEarlierRelease) {
      return Optional.empty();
    }
  }

  @Override
  public void close() throws IOException {
    release();
    renewer.interrupt();
  }
}
