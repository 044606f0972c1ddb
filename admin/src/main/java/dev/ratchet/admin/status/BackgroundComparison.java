package dev.ratchet.admin.status;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.client.Comparison;
import dev.ratchet.admin.client.Comparison.Difference;
import dev.ratchet.replication.port.ReplicaStatus;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The background comparison. Each turn compares the next slice of this server's entries with a
 * witness's, and looks again at those that differed, so the alarm ends when they are repaired.
 */
public final class BackgroundComparison {
  private static final System.Logger LOG = System.getLogger(BackgroundComparison.class.getName());
  private static final int MIN_SLICE = 2_000;
  private static final int MAX_SLICE = 250_000;

  /** Slices are sized so that comparing takes one part in this many of the time. */
  private static final int TIME_SHARE = 200;

  private static final int REMEMBERED = 1000;
  private static final Duration CATCH_UP_LIMIT = Duration.ofSeconds(10);

  private final Replicas replicas;
  private final AdminClient client;
  private int slice = MIN_SLICE;
  private long next = -1;
  private volatile List<Difference> differences = List.of();
  private List<Member> differingPair = List.of();
  private final AtomicLong compared = new AtomicLong();

  public BackgroundComparison(Replicas replicas, AdminClient client) {
    this.replicas = replicas;
    this.client = client;
  }

  long differingEntries() {
    return differences.size();
  }

  long comparedEntries() {
    return compared.get();
  }

  /** A turn that fails is skipped: an unreachable witness is reported elsewhere. */
  public void turn(Duration interval) {
    try {
      List<Member> pair = pair();
      if (pair.size() == 2) {
        compare(pair, interval);
      }
    } catch (IOException | RuntimeException e) {
      LOG.log(Level.DEBUG, "the background comparison skipped a turn", e);
    }
  }

  /** While the alarm is on, it stays with the server that differed, as long as that is linked. */
  private List<Member> pair() {
    ReplicaStatus status = replicas.status();
    List<String> candidates =
        status.links().stream()
            .filter(ReplicaStatus.LinkStatus::serving)
            .map(ReplicaStatus.LinkStatus::address)
            .toList();
    if (!differences.isEmpty() && candidates.contains(differingPair.getLast().address())) {
      return differingPair;
    }
    List<Member> witnesses =
        status.servers().stream()
            .filter(entry -> status.witnesses().contains(entry.address()))
            .filter(entry -> candidates.contains(entry.address()))
            .map(Replicas::member)
            .toList();
    return witnesses.isEmpty()
        ? List.of()
        : List.of(
            replicas.self(), witnesses.get(ThreadLocalRandom.current().nextInt(witnesses.size())));
  }

  private void compare(List<Member> pair, Duration interval) throws IOException {
    if (next < 0) {
      // A random start lets a server that restarts often still reach every entry.
      long size = replicas.report().entries();
      next = size > MAX_SLICE ? ThreadLocalRandom.current().nextLong(size) : 0;
    }
    Comparison comparison = new Comparison(client, pair, CATCH_UP_LIMIT);
    comparison.recheck(differences.stream().map(Difference::id).toList());
    long start = System.nanoTime();
    long last = comparison.compare(next, slice);
    double spare = (double) interval.toNanos() / TIME_SHARE / (double) (System.nanoTime() - start);
    slice = Math.clamp((long) (slice * Math.min(spare, 8)), MIN_SLICE, MAX_SLICE);
    Comparison.Result result = comparison.finish();
    if (!result.behind().isEmpty()) {
      return;
    }
    next = last == Long.MAX_VALUE ? 0 : last + 1;
    compared.addAndGet(result.entries());
    boolean raised = !differences.isEmpty();
    differences = result.differences().stream().limit(REMEMBERED).toList();
    differingPair = pair;
    if (differences.isEmpty()) {
      replicas.alarm("content", "");
      if (raised) {
        LOG.log(Level.INFO, "the entries that differed are now equal");
      }
      return;
    }
    String text =
        "Its content differs from %s's although both hold the same changes, first at %s. 'ratchet verify' names all such entries."
            .formatted(pair.getLast().name(), differences.getFirst().dn());
    replicas.alarm("content", text);
    if (!raised) {
      LOG.log(Level.WARNING, "alarm: " + text);
    }
  }
}
