package dev.ratchet.admin;

import dev.ratchet.interop.importing.ImportSettings.Strictness;
import dev.ratchet.schema.Dn;
import dev.ratchet.server.Server;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.setup.Founding;
import dev.ratchet.server.warmup.WarmUp;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a load balancer is told by one of two servers in this process. */
@Timeout(120)
final class ReadinessTest {
  private static final long DAY_MILLIS = 86_400_000;

  private final String network =
      "127.%d.%d.".formatted(new Random().nextInt(1, 255), new Random().nextInt(256));

  @AutoClose private final HttpClient balancer = HttpClient.newHttpClient();
  @TempDir Path home;

  @Test
  void aServerThatWarmsUpKeepsItsClientsAndIsReadyForWrites() throws Exception {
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
    WarmUp endless = new WarmUp(new WarmUp.Terms(DAY_MILLIS, DAY_MILLIS, 0, 0));
    try (Server server = Server.start(config(1), endless);
        Server _ = Server.start(config(2))) {
      Thread admin = Thread.ofPlatform().daemon().start(() -> AdminServer.run(server));
      try {
        String ready = "http://" + network + "1:17390/ready";
        await(ready + "?for=writes", "200 ready\n");
        await(ready, "404 warming up\n");
        endless.stop();
        await(ready, "200 ready\n");
      } finally {
        // Only its sleep ends the thread. A real server never interrupts it.
        do {
          admin.interrupt();
        } while (!admin.join(Duration.ofMillis(100)));
      }
    }
  }

  private void await(String url, String answer) throws Exception {
    while (!get(url).equals(answer)) {
      Thread.sleep(20);
    }
  }

  private String get(String url) throws Exception {
    try {
      var response =
          balancer.send(HttpRequest.newBuilder(URI.create(url)).build(), BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    } catch (ConnectException notListeningYet) {
      return "";
    }
  }

  private Config config(int number) throws IOException {
    return Config.parse(
        List.of(
            "--data=" + home.resolve(Integer.toString(number)),
            "--credentials=" + home.resolve("credentials"),
            "--address=" + network + number + ":17389",
            "--ldap-listen=" + network + number + ":17388",
            "--admin-listen=" + network + number + ":17390",
            "--peers=" + network + "1:17389",
            "--cache-size=32M",
            "--token=none"));
  }
}
