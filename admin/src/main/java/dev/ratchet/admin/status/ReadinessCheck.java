package dev.ratchet.admin.status;

import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.ldap.message.RequestKind;
import dev.ratchet.platform.Periodic;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.server.Clients;
import dev.ratchet.server.Drain;
import dev.ratchet.server.Server;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Whether a load balancer should prefer this server. It is sampled in the background, so that a
 * health check waits for nothing, and still gets its answer when the replica's thread hangs.
 */
public final class ReadinessCheck {
  static final String SLOW = "it is far slower than the rest of its site";
  private static final String STAYS_SLOW = SLOW + ", and stays so";
  private static final String FULL = "it is at max-connections";
  private static final String WARMING_UP = "warming up";

  private static final Duration TICK = Duration.ofMillis(500);
  private static final Duration HANG = Duration.ofSeconds(5);

  /** A server that was alone needs a moment to learn how much it has missed. */
  private static final int CALM_SAMPLES = 3;

  /** A server that is slow for no longer than this keeps its clients. */
  private static final int SAMPLES_OF_A_SLOW_SPELL = 60;

  private final Relief relief;
  private final Server server;
  private final Replicas replicas;
  private int samplesToRejoin;
  private long answered;
  private volatile long requestsPerSecond;
  private volatile int slowSamples;
  private volatile String strain = "";
  private volatile boolean openedForReads;
  private volatile String trouble = "";
  private volatile long sampledNanos = System.nanoTime();

  public ReadinessCheck(Server server, Replicas replicas) {
    this.server = server;
    this.replicas = replicas;
    relief = new Relief(mate -> server.clientsOf(mate).thenApply(Clients::takesMore));
  }

  /**
   * Whether a server with this obstacle wants no new clients, but still serves those that it has.
   */
  public static boolean keepsClients(String obstacle) {
    return List.of(ServerReport.DRAINED, WARMING_UP, FULL, SLOW).contains(obstacle);
  }

  public void keepSampling() {
    server.tellMates(() ->
        new Clients(
            obstacle().isEmpty() && slowSamples == 0 && !server.ldap().isFull(),
            requestsPerSecond));
    Periodic sampling = new Periodic("readiness", () -> false, this::sample);
    Thread.ofPlatform()
        .name("admin-readiness")
        .daemon()
        .start(() -> {
          while (true) {
            sampling.attempt();
            LockSupport.parkNanos(TICK.toNanos());
          }
        });
  }

  /** Waits for the replica's thread. For one thread at a time. */
  public void sample() {
    try {
      ReplicaStatus status = server.ask(Replica::status).join();
      trouble = troubleIn(status);
      strain = strainIn(status);
    } catch (CompletionException | HttpRefusal betweenRuns) {
      trouble = "";
      strain = "";
    }
    sampledNanos = System.nanoTime();
  }

  /** What load can cause counts only while the site has servers to take the clients. */
  private String strainIn(ReplicaStatus status) {
    long before = answered;
    answered =
        Stream.of(RequestKind.values())
            .mapToLong(kind -> server.ldapMetrics().latency(kind).count())
            .sum();
    requestsPerSecond = (long) ((answered - before) * 1e9 / (System.nanoTime() - sampledNanos + 1));
    boolean needed = answered > before;
    boolean slow = server.ask(replica -> replica.lags(needed)).join();
    boolean full = server.ldap().isFull();
    slowSamples = slow ? Math.min(slowSamples, SAMPLES_OF_A_SLOW_SPELL) + 1 : 0;
    List<String> mates = slow || full ? status.servingMates() : List.of();
    long others = relief.count(mates);
    if (slow && 2 * others > mates.size()) {
      return slowSamples > SAMPLES_OF_A_SLOW_SPELL ? STAYS_SLOW : SLOW;
    }
    return full && others > 0 ? FULL : "";
  }

  /** Other backlogs leave it ready, or a WAN heal would move every client of a site at once. */
  private String troubleIn(ReplicaStatus status) {
    if (status.state() == ReplicaStatus.State.SERVING) {
      openedForReads = false;
    }
    if (status.inSite().isolated()) {
      samplesToRejoin = CALM_SAMPLES;
      return "it reaches no other server";
    }
    if (!status.inSite().refusal().isEmpty()) {
      samplesToRejoin = CALM_SAMPLES;
      return "it reaches too few of its site";
    }
    String certificate =
        new CertificateWatch(server).obstacle(replicas.possibleCertificateOwners());
    if (!certificate.isEmpty()) {
      return certificate;
    }
    if (samplesToRejoin > 0 && status.catchUp() == null) {
      samplesToRejoin--;
    }
    return samplesToRejoin > 0 || status.inSite().behind() ? "it is catching up with its site" : "";
  }

  /** An operator has opened the port early. It is not ready until it has passed its gate. */
  public void openedForReads() {
    openedForReads = true;
  }

  /** Why it is not ready, or the empty string. */
  public String obstacle() {
    String fault = fault();
    return fault.isEmpty() && server.isWarmingUp() ? WARMING_UP : fault;
  }

  private String fault() {
    if (!server.serving()) {
      return "not serving";
    }
    if (openedForReads) {
      return "open for reads only, which may be stale";
    }
    if (server.drainStage() != Drain.Stage.NONE) {
      return ServerReport.DRAINED;
    }
    if (System.nanoTime() - sampledNanos > HANG.toNanos()) {
      return "replication does not respond";
    }
    if (!trouble.isEmpty()) {
      return trouble;
    }
    return server.ldap().sendsClientsAway() ? "it cannot serve, and its port is closed" : strain;
  }

  /** Unlike {@link #obstacle}, this waits for the replica's thread. */
  public String obstacleToWrites() {
    String obstacle = fault();
    if (!obstacle.isEmpty()) {
      return obstacle;
    }
    ReplicaStatus status = replicas.status();
    boolean saves =
        status.state() == ReplicaStatus.State.SERVING
            && status.witnessInReach()
            && status.knowsTime()
            && !replicas.isDiskFull()
            && !replicas.reach(status).refusesWrites();
    return saves ? "" : "serving reads only";
  }
}
