package dev.ratchet.admin;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.api.Messages.Positions;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.certificate.Renewal;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.http.AdminResponse;
import dev.ratchet.admin.http.HttpPort;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.http.Reply;
import dev.ratchet.admin.status.CertificateWatch;
import dev.ratchet.admin.status.ClientCertificateFiles;
import dev.ratchet.admin.status.Digests;
import dev.ratchet.admin.status.Metrics;
import dev.ratchet.admin.status.ServiceManager;
import dev.ratchet.admin.status.StartUpCache;
import dev.ratchet.admin.syslog.AuditSender;
import dev.ratchet.ldap.tls.CertifiedKey;
import dev.ratchet.ldap.tls.CipherSuites;
import dev.ratchet.model.SessionToken;
import dev.ratchet.peer.trust.ServerCertificate;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.Json;
import dev.ratchet.platform.Periodic;
import dev.ratchet.readonly.follower.FollowerState;
import dev.ratchet.readonly.follower.ReadOnlyServer;
import dev.ratchet.readonly.link.Messages.Order;
import dev.ratchet.readonly.link.Messages.Troubles;
import dev.ratchet.server.Drain;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLEngine;

/**
 * A read-only server's admin interface. Its port has only health checks and metrics, since the
 * server cannot recognise an operator. Commands reach it through its source.
 */
public final class ReadOnlyAdmin implements HttpPort.Handler {
  /** The rest of such a warning is a name, which the source holds against the read rules. */
  static final String LARGEST_USER = "Among its largest users is ";

  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  private final Digests digests = Digests.withoutSecrets();
  private static final long REPORT_MILLIS = 1000;

  private final ReadOnlyServer server;
  private volatile String syslogTrouble = "";

  private ReadOnlyAdmin(ReadOnlyServer server) {
    this.server = server;
  }

  public static void run(ReadOnlyServer server) {
    ReadOnlyAdmin admin = new ReadOnlyAdmin(server);
    server.takeOrdersWith(admin::carryOut);
    AuditSender.start(server, trouble -> admin.syslogTrouble = trouble);
    Periodic.schedule(
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("admin-troubles").daemon().factory()),
        "troubles",
        REPORT_MILLIS,
        admin::reportTroubles);
    StartUpCache.renewIfMissing(() -> server.status().state() == FollowerState.SERVING);
    Renewal.startByCommandAlone(server);
    ServiceManager.keepInformed(() -> {
      ReadOnlyServer.Status status = server.status();
      return new ServiceManager.Line(
          status.state() + ". " + status.trouble(), status.state() != FollowerState.RESTARTING);
    });
    try {
      AdminServer.listenOnceFree(new HttpPort(admin), server.config(), () -> admin::engine);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** With no certificate for clients, a probe that verifies none must still get its answer. */
  private SSLEngine engine() {
    ClientCertificateFiles files = ClientCertificateFiles.of(server.config());
    ServerCertificate own = server.credential().own();
    try {
      CertifiedKey shown =
          server.ldap().certificate().isPresent() || Files.exists(files.certificate())
              ? ClientCertificateFiles.inUse(server)
              : new CertifiedKey(List.of(own.certificate()), own.key());
      return SslContextBuilder.forServer(shown.key(), shown.chain())
          .sslProvider(SslProvider.JDK)
          .ciphers(CipherSuites.FORWARD_SECRET)
          .build()
          .newEngine(ByteBufAllocator.DEFAULT);
    } catch (IOException e) {
      throw new IllegalStateException("cannot read " + files.certificate() + " and its key", e);
    }
  }

  @Override
  public HttpPort.Lane lane(AdminRequest head) {
    return head.route().equals("GET /ready") ? HttpPort.Lane.READINESS : HttpPort.Lane.PUBLIC;
  }

  @Override
  public void handle(AdminRequest request, AdminResponse response) {
    try {
      response.send(
          switch (request.route()) {
            case "GET /live" -> Reply.text(200, "alive\n");
            case "GET /ready" -> readiness(request.text("for").equals("writes"));
            case "GET /metrics" ->
                Reply.text(200, Metrics.scrape(server, !syslogTrouble.isEmpty()));
            default ->
                Reply.json(404, new Note("this server is read-only; ask a full server about it"));
          });
    } catch (IOException | RuntimeException e) {
      response.fail(503, Failures.describe(e));
    }
  }

  private void reportTroubles() {
    List<String> alarms = new ArrayList<>(Periodic.alarms());
    alarms.addAll(new CertificateWatch(server).alarms(clones()));
    List<String> warnings = new ArrayList<>(List.of(syslogTrouble, StartUpCache.warning()));
    warnings.removeIf(String::isEmpty);
    if (server.ldap().isFull()) {
      alarms.add(ServerReport.FULL);
      server.ldap().largestUsers(2).forEach(user -> warnings.add(LARGEST_USER + user.name()));
    }
    server.report(new Troubles(alarms, warnings));
  }

  private List<Member> clones() {
    return server.permits().stream().map(it -> Member.of(it.address(), it.site(), "")).toList();
  }

  private Reply readiness(boolean forWrites) {
    FollowerState state = server.status().state();
    if (state == FollowerState.SERVING || (state == FollowerState.CUT_OFF && !forWrites)) {
      String obstacle = new CertificateWatch(server).obstacle(clones());
      return obstacle.isEmpty() ? Reply.text(200, "ready\n") : Reply.text(503, obstacle + "\n");
    }
    return Reply.text(state == FollowerState.DRAINED ? 404 : 503, state + "\n");
  }

  private byte[] carryOut(Order order) throws IOException {
    QueryStringDecoder target = new QueryStringDecoder(order.uri());
    UnaryOperator<String> parameter =
        name -> target.parameters().getOrDefault(name, List.of("")).getFirst();
    return switch (target.path()) {
      case "/api/drain" -> {
        server.drain(Drain.Stage.valueOf(parameter.apply("stage")));
        yield Json.write(new Note("Done."));
      }
      case "/api/position" -> {
        String token = server.position().orElseThrow(HttpRefusal::notServing).text();
        yield Json.write(new Positions(List.of(token)));
      }
      case "/api/lacking" ->
          Json.write(
              lacking(
                  Json.read(Positions.class, order.body()),
                  Long.parseLong(parameter.apply("waitMillis"))));
      default ->
          digests
              .answer(
                  server.directory().orElseThrow(HttpRefusal::notServing),
                  order.uri(),
                  order.body())
              .orElseThrow(() -> new IOException("a read-only server has no " + target.path()));
    };
  }

  private Positions lacking(Positions asked, long waitMillis) {
    long end = System.nanoTime() + Math.clamp(waitMillis, 0, LONGEST_WAIT.toMillis()) * 1_000_000;
    Supplier<Duration> left = () -> Duration.ofNanos(Math.max(0, end - System.nanoTime()));
    return new Positions(
        asked.tokens().stream()
            .filter(text -> !server.shows(SessionToken.parse(text), left.get()))
            .toList());
  }
}
