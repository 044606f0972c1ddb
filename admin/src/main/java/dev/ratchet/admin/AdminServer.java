package dev.ratchet.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.server.Server;
import dev.ratchet.server.config.Setting;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;

/** The listener: plain HTTP on a loopback address, and HTTPS on any other. */
public final class AdminServer {
  private static final System.Logger LOG = System.getLogger("ratchet");
  private static final int MAX_THREADS = 128;
  private static final int BACKLOG = 512;
  private static final Duration PEER_PATIENCE = Duration.ofSeconds(3);
  private static final Duration TICK = Duration.ofSeconds(1);

  /** How long a start has the CPU to itself. Most have passed the gate by then. */
  private static final Duration HEAD_START = Duration.ofMillis(1500);

  private AdminServer() {}

  /** Serves until the process ends. The directory does not depend on it, so no fault stops that. */
  public static void run(Server server) {
    try {
      server.firstServing().completeOnTimeout(null, HEAD_START.toMillis(), MILLISECONDS).join();
      Replicas replicas = new Replicas(server);
      ServiceManager.keepInformed(replicas);
      HttpServer http = listenOnceFree(server);
      AdminClient client = new AdminClient(server.secret(), PEER_PATIENCE);
      Duration interval = server.config().duration(Setting.COMPARE_INTERVAL);
      Watch watch = new Watch(replicas, client, interval);
      http.createContext("/", new Routes(server, replicas, watch, client));
      ThreadFactory threads = Thread.ofPlatform().name("admin-", 0).daemon().factory();
      http.setExecutor(
          new ThreadPoolExecutor(0, MAX_THREADS, 30, SECONDS, new SynchronousQueue<>(), threads));
      http.start();
      tick(server, replicas, watch, interval.toNanos());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static HttpServer listenOnceFree(Server server) throws InterruptedException {
    // The JDK's server takes these only as properties. A slow sender may hold a thread for 10 s.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("jdk.httpserver.maxConnections", "2000");
    for (boolean told = false; ; told = true) {
      try {
        return listen(server);
      } catch (IOException e) {
        LOG.log(
            told ? Level.DEBUG : Level.WARNING,
            "admin-listen: cannot listen on %s: %s; there is no status, console or metrics until the port is free"
                .formatted(server.config().text(Setting.ADMIN_LISTEN), e.getMessage()));
        Thread.sleep(TICK.multipliedBy(5));
      }
    }
  }

  private static HttpServer listen(Server server) throws IOException {
    InetSocketAddress address = server.config().listenAddress(Setting.ADMIN_LISTEN).orElseThrow();
    new ServerSocket(address.getPort(), 1, address.getAddress()).close(); // create() would leak.
    if (address.getAddress().isLoopbackAddress()) {
      return HttpServer.create(address, BACKLOG);
    }
    HttpsServer https = HttpsServer.create(address, BACKLOG);
    https.setHttpsConfigurator(AdminTls.configurator(server.config(), server.secret()));
    return https;
  }

  /** Samples a catch-up, so that the first status can give the time left; and drives the watch. */
  private static void tick(Server server, Replicas replicas, Watch watch, long interval)
      throws InterruptedException {
    // The random part keeps servers that started together from comparing together.
    long due = System.nanoTime() + interval / 2 + ThreadLocalRandom.current().nextLong(interval);
    while (true) {
      if (!server.serving()) {
        var _ = replicas.report();
      } else if (System.nanoTime() - due > 0) {
        watch.turn();
        due = System.nanoTime() + interval;
      }
      Thread.sleep(TICK);
    }
  }
}
