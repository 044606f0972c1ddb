package dev.ratchet.server;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.peer.Topic;
import dev.ratchet.platform.Periodic;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.setup.Setup;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far one run may purge tombstones. A purge cannot be undone, and an undelete that comes after
 * it finds nothing. So it rests on no single clock, and waits for the undeletes of every server, by
 * the longest lifetime that any of them has published.
 */
final class PurgeHorizon {
  private static final Duration TICK = Duration.ofMillis(500);
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(5);

  /** Each review meets every server, so with the usual lifetime it is made once a day. */
  private static final int REVIEWS_A_LIFETIME = 180;

  /** An hour after the start, when the clones that started with this one have settled. */
  private static final int FIRST_REVIEW_SOONER = 24;

  private final Server server;
  private final Run run;
  private final long lifetimeSeconds;
  private volatile long seconds;
  private volatile boolean wanted;
  private long dueMillis;
  private @Nullable CompletableFuture<Boolean> rollCall;

  PurgeHorizon(Server server, Run run) {
    this.server = server;
    this.run = run;
    lifetimeSeconds = server.config().duration(Setting.TOMBSTONE_LIFETIME).toSeconds();
  }

  /** Tombstones that arrived before this second may go. Asking makes it advance. Any thread. */
  long seconds() {
    wanted = true;
    return seconds;
  }

  void start(PeerNetwork network, ReplicaHandle replica) {
    network.serve(
        Topic.CLOCK,
        _ -> CompletableFuture.completedFuture(new ByteWriter().varLong(nowSeconds()).toArray()));
    long pauseMillis = 1000 * lifetimeSeconds / REVIEWS_A_LIFETIME;
    dueMillis = server.uptimeMillis() + pauseMillis / FIRST_REVIEW_SOONER;
    Periodic reviewIfDue =
        new Periodic(
            "purge-horizon",
            run::isEnding,
            () -> {
              if (wanted && server.uptimeMillis() >= dueMillis && review(network, replica)) {
                dueMillis = server.uptimeMillis() + pauseMillis;
              }
            });
    Thread.ofPlatform()
        .name("purge-horizon")
        .daemon()
        .start(() -> {
          while (!run.isEnding()) {
            LockSupport.parkNanos(TICK.toNanos());
            reviewIfDue.attempt();
          }
        });
  }

  private boolean review(PeerNetwork network, ReplicaHandle replica) {
    // Safety rule: purge-by-all.
    ReplicaStatus status =
        server.ask(Optional.of(run), Replica::status).exceptionally(_ -> null).join();
    if (status == null || status.state() != ReplicaStatus.State.SERVING) {
      return false;
    }
    OptionalLong clock = earliestClock(network, status);
    if (clock.isEmpty()) {
      return false;
    }
    long longest =
        status.servers().stream()
            .flatMapToLong(each -> Setup.tombstoneSecondsIn(each.details()).stream())
            .reduce(lifetimeSeconds, Math::max);
    long expired = clock.getAsLong() - longest;
    // A server that stays away must not keep deleted people's hashes on every disk for good.
    allow(expired - longest);
    if (rollCall == null || rollCall.isDone()) {
      CompletableFuture<Boolean> answered = new CompletableFuture<>();
      var _ = answered.thenAccept(all -> allow(all ? expired : 0));
      replica.callRoll(false, answered::complete);
      rollCall = answered;
    }
    return true;
  }

  private synchronized void allow(long before) {
    seconds = Math.max(seconds, before);
  }

  /** Of this server, the voters and its links. Empty unless another has answered. */
  private OptionalLong earliestClock(PeerNetwork network, ReplicaStatus status) {
    List<CompletableFuture<byte[]>> answers =
        Stream.concat(
                status.voters().stream(),
                status.links().stream().map(ReplicaStatus.LinkStatus::address))
            .distinct()
            .filter(address -> !address.equals(server.config().address()))
            .map(address ->
                network
                    .call(address, Topic.CLOCK, new byte[0])
                    .orTimeout(ANSWER_LIMIT.toSeconds(), TimeUnit.SECONDS)
                    .exceptionally(_ -> new byte[0]))
            .toList();
    return answers.stream()
        .map(CompletableFuture::join)
        .filter(answer -> answer.length > 0)
        .mapToLong(answer -> Math.min(new ByteReader(answer).varLong(), nowSeconds()))
        .min();
  }

  private static long nowSeconds() {
    return Math.max(0, System.currentTimeMillis() / 1000);
  }
}
