package dev.ratchet.server;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.peer.Topic;
import dev.ratchet.platform.Periodic;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.replication.Replica;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Looks among the configured peers for a cluster that was founded apart under the same credentials.
 * A serving server replicates only with those in its roster, so the two might never meet.
 */
final class TwinWatch {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final Duration PAUSE = Duration.ofSeconds(10);

  private final Server server;
  private final Run run;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("twin-watch").daemon().factory());
  private volatile List<String> alarms = List.of();

  TwinWatch(Server server, Run run) {
    this.server = server;
    this.run = run;
  }

  List<String> alarms() {
    return alarms;
  }

  /** Called once the run serves. */
  void start(PeerNetwork network) {
    network.serve(Topic.FOUNDING, _ -> founding());
    Periodic look = new Periodic("twin-watch", run::isEnding, () -> look(network));
    var _ = timer.scheduleWithFixedDelay(look::attempt, 0, PAUSE.toSeconds(), TimeUnit.SECONDS);
  }

  /** A thread that slept on would keep the whole run on the heap. */
  void close() {
    timer.shutdown();
  }

  private void look(PeerNetwork network) {
    List<String> found =
        server.ask(Optional.of(run), this::strangers).join().stream()
            .filter(peer -> isTwin(network, peer))
            .map(peer ->
                peer
                    + " serves another cluster under the same credentials, and no changes pass between the two. Stop the servers of one, and empty their data directories.")
            .toList();
    found.stream().filter(it -> !alarms.contains(it)).forEach(it -> LOG.log(Level.WARNING, it));
    alarms = found;
  }

  private List<String> strangers(Replica replica) {
    return server.config().peers().stream()
        .filter(peer -> replica.ledger().roster().entry(peer) == null)
        .toList();
  }

  private boolean isTwin(PeerNetwork network, String peer) {
    return network
        .call(peer, Topic.FOUNDING, new byte[0])
        .thenCombine(founding(), (theirs, ours) -> !Arrays.equals(theirs, ours))
        .orTimeout(PAUSE.toSeconds(), TimeUnit.SECONDS)
        .exceptionally(_ -> false)
        .join();
  }

  private CompletableFuture<byte[]> founding() {
    return server.ask(
        Optional.of(run),
        replica -> {
          ByteWriter out = new ByteWriter();
          replica.ledger().electorate().first().write(out);
          return out.toArray();
        });
  }
}
