package dev.ratchet.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.ratchet.admin.certificate.Renewal;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.http.HttpPort;
import dev.ratchet.admin.status.BackgroundComparison;
import dev.ratchet.admin.status.NumberClashes;
import dev.ratchet.admin.status.ReadinessCheck;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.admin.status.ServiceManager;
import dev.ratchet.admin.status.StartUpCache;
import dev.ratchet.admin.syslog.AuditSender;
import dev.ratchet.server.Server;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.Setting;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;

/** The listener: HTTPS, and on a loopback address plain HTTP too. */
public final class AdminServer {
  private static final System.Logger LOG = System.getLogger(AdminServer.class.getName());

  private static final Duration PEER_PATIENCE = Duration.ofSeconds(3);
  private static final Duration TICK = Duration.ofSeconds(1);

  /** How long a start has the CPU to itself. Most have passed the gate by then. */
  private static final Duration HEAD_START = Duration.ofMillis(1500);

  private AdminServer() {}

  /** Serves until the process ends. The directory does not depend on it, so no fault stops that. */
  public static void run(Server server) {
    try {
      server.firstServing().completeOnTimeout(null, HEAD_START.toMillis(), MILLISECONDS).join();
      NumberClashes clashes = new NumberClashes();
      Replicas replicas = new Replicas(server, clashes);
      ServiceManager.keepInformed(replicas);

      AdminClient client = new AdminClient(server.secret()::current, PEER_PATIENCE);
      BackgroundComparison watch = new BackgroundComparison(replicas, client);
      ReadinessCheck readiness = new ReadinessCheck(server, replicas);
      readiness.keepSampling();
      listenOnceFree(
          new HttpPort(new Routes(server, replicas, readiness, watch, client)),
          server.config(),
          () -> AdminTls.engines(server));
      AuditSender.start(server, replicas::syslogTrouble);
      StartUpCache.renewIfMissing(server::serving);
      new Renewal(server, replicas, client).start();
      tick(server, replicas, watch, clashes);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  static void listenOnceFree(HttpPort port, Config config, Supplier<Supplier<SSLEngine>> engines)
      throws InterruptedException {
    InetSocketAddress address = config.listenAddress(Setting.ADMIN_LISTEN).orElseThrow();
    boolean loopback = address.getAddress().isLoopbackAddress();
    for (boolean told = false; ; told = true) {
      try {
        // On loopback TLS is rare, so no start pays for setting it up.
        var _ =
            loopback
                ? port.listenForEither(address, () -> engines.get().get())
                : port.listen(address, engines.get());
        return;
      } catch (IOException e) {
        LOG.log(
            told ? Level.DEBUG : Level.WARNING,
            "admin-listen: cannot listen on %s: %s; there is no status, console or metrics until the port is free"
                .formatted(config.text(Setting.ADMIN_LISTEN), e.getMessage()));
        Thread.sleep(TICK.multipliedBy(5));
      }
    }
  }

  /** Samples a copy, so that the first status can give the time left; and drives the checks. */
  private static void tick(
      Server server, Replicas replicas, BackgroundComparison watch, NumberClashes clashes)
      throws InterruptedException {
    // The random part keeps servers that started together from comparing together.
    double intervals = ThreadLocalRandom.current().nextDouble(0.5, 1.5);
    long lastNanos = System.nanoTime();
    while (true) {
      Duration interval = server.config().duration(Setting.COMPARE_INTERVAL);
      if (!server.serving()) {
        var _ = replicas.report();
      } else if (System.nanoTime() - lastNanos > intervals * (double) interval.toNanos()) {
        watch.turn(interval);
        intervals = 1;
        lastNanos = System.nanoTime();
      } else {
        server.directory().ifPresent(clashes::recountIfDue);
      }
      Thread.sleep(TICK);
    }
  }
}
