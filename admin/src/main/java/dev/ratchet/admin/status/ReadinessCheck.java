package dev.ratchet.admin.status;

import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.platform.Periodic;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.server.Drain;
import dev.ratchet.server.Server;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;

/**
 * Whether a load balancer should prefer this server. It is sampled in the background, so that a
 * health check waits for nothing, and still gets its answer when the replica's thread hangs.
 */
public final class ReadinessCheck {
  public static final String WARMING_UP = "warming up";

  private static final Duration TICK = Duration.ofMillis(500);
  private static final Duration HANG = Duration.ofSeconds(5);

  /** A server that was alone needs a moment to learn how much it has missed. */
  private static final int CALM_SAMPLES = 3;

  private final Server server;
  private final Replicas replicas;
  private int samplesToRejoin;
  private volatile boolean openedForReads;
  private volatile String trouble = "";
  private volatile long sampledNanos = System.nanoTime();

  public ReadinessCheck(Server server, Replicas replicas) {
    this.server = server;
    this.replicas = replicas;
  }

  public void keepSampling() {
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
      trouble = troubleIn(server.ask(Replica::status).join());
    } catch (CompletionException | HttpRefusal betweenRuns) {
      trouble = "";
    }
    sampledNanos = System.nanoTime();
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
    return trouble;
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
