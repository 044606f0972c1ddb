package dev.ratchet.admin;

import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.http.HttpPort;
import dev.ratchet.admin.status.BackgroundComparison;
import dev.ratchet.admin.status.NumberClashes;
import dev.ratchet.admin.status.ReadinessCheck;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.interop.importing.ImportSettings.Strictness;
import dev.ratchet.schema.Dn;
import dev.ratchet.server.Server;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.setup.Founding;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a load balancer is told by one of two servers in this process. */
@Timeout(120)
final class ReadinessTest {
  private final String network =
      "127.%d.%d.".formatted(new Random().nextInt(1, 255), new Random().nextInt(256));

  @AutoClose private final HttpClient balancer = HttpClient.newHttpClient();
  @TempDir Path home;

  @Test
  void aServerThatWarmsUpIsReadyOnlyForWrites() throws Exception {
    new Founding(
            home.resolve("1"),
            home.resolve("credentials"),
            home.resolve("password"),
            List.of(network + 1, network + 2),
            null,
            List.of(),
            Dn.of("o=ward"),
            Strictness.NONE)
        .run(_ -> {});
    AtomicBoolean warmingUp = new AtomicBoolean(true);
    try (Server server = start(1)) {
      Replicas replicas = new Replicas(server, new NumberClashes());
      AdminClient peers = new AdminClient(server.secret()::current, Duration.ofSeconds(3));
      ReadinessCheck check = new ReadinessCheck(server, replicas, warmingUp::get);
      BackgroundComparison watch = new BackgroundComparison(replicas, peers);
      try (HttpPort port = new HttpPort(new Routes(server, replicas, check, watch, peers))) {
        int number =
            port.listen(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), null);
        String ready = "http://127.0.0.1:" + number + "/ready";
        try (Server _ = start(2)) {
          await(check, ready + "?for=writes", "200 ready\n");
          await(check, ready, "503 warming up\n");
          warmingUp.set(false);
          await(check, ready, "200 ready\n");
        }
      }
    }
  }

  private void await(ReadinessCheck check, String url, String answer) throws Exception {
    for (check.sample(); !get(url).equals(answer); check.sample()) {
      Thread.sleep(20);
    }
  }

  private String get(String url) throws Exception {
    var response =
        balancer.send(HttpRequest.newBuilder(URI.create(url)).build(), BodyHandlers.ofString());
    return response.statusCode() + " " + response.body();
  }

  private Server start(int number) throws IOException {
    return Server.start(
        Config.parse(
            List.of(
                "--data=" + home.resolve(Integer.toString(number)),
                "--credentials=" + home.resolve("credentials"),
                "--address=" + network + number + ":17389",
                "--ldap-listen=" + network + number + ":17388",
                "--peers=" + network + "1:17389",
                "--cache-size=32M",
                "--token=none")));
  }
}
