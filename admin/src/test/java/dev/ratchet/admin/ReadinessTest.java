package dev.ratchet.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.sdk.LDAPConnection;
import dev.ratchet.admin.status.NumberClashes;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.interop.importing.ImportSettings.Strictness;
import dev.ratchet.replication.Replica;
import dev.ratchet.schema.Dn;
import dev.ratchet.server.Drain;
import dev.ratchet.server.Server;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.setup.Founding;
import dev.ratchet.server.warmup.WarmUp;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a load balancer is told by servers in this process. */
@Timeout(120)
final class ReadinessTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final int ENDLESS = Integer.MAX_VALUE;

  private final String network =
      "127.%d.%d.".formatted(new Random().nextInt(1, 255), new Random().nextInt(256));

  @AutoClose private final HttpClient balancer = HttpClient.newHttpClient();
  private final Deque<AutoCloseable> running = new ArrayDeque<>();
  @TempDir Path home;

  @Test
  void aServerThatWarmsUpKeepsItsClientsAndIsReadyForWrites() throws Exception {
    WarmUp endless = new WarmUp(new WarmUp.Terms(ENDLESS, 0, 0, DAY_MILLIS, 0, 0, 0));
    try (Server server = Server.start(config(1), endless);
        Server _ = Server.start(config(2))) {
      try (var _ = admin(server)) {
        await(ready(1) + "?for=writes", "200 ready\n");
        await(ready(1), "404 warming up\n");
        endless.stop();
        await(ready(1), "200 ready\n");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aColdPortStaysShutUntilTheCodeIsWarmOrItsSiteNeedsIt(boolean needed) throws Exception {
    WarmUp endless = new WarmUp(new WarmUp.Terms(ENDLESS, 0, DAY_MILLIS, DAY_MILLIS, 0, 1, 0));
    List<Server> pair = startReadyPair();
    try (Server three = Server.start(config(3), endless)) {
      while (!three.serving() && !nextStep(three).startsWith("Warming up")) {
        Thread.sleep(20);
      }
      assertThatThrownBy(() -> connect(3)).isInstanceOf(ConnectException.class);

      if (needed) {
        pair.forEach(mate -> mate.drain().orElseThrow().advanceTo(Drain.Stage.ANNOUNCED));
      } else {
        endless.stop();
      }
      three.firstServing().get();
      connect(3).close();
    }
  }

  @Test
  void aColdPortOpensAtOnceInAQuietSite() throws Exception {
    WarmUp endless = new WarmUp(new WarmUp.Terms(ENDLESS, 0, DAY_MILLIS, DAY_MILLIS, 0, 1, 200));
    startReadyPair();
    try (Server three = Server.start(config(3), endless)) {
      three.firstServing().get();
      connect(3).close();
      assertThat(endless.isUnderWay()).isTrue();
    }
  }

  @Test
  void aFullServerLeavesItsBalancerOnlyWhileAMateHasRoom() throws Exception {
    Server one = startReadyPair("--max-connections=1").getFirst();
    try (Socket _ = connect(1)) {
      await(ready(1), "404 it is at max-connections\n");
      assertThat(new Replicas(one, new NumberClashes()).report().alarms())
          .anyMatch(alarm -> alarm.contains("max-connections"));
      try (Socket _ = connect(2)) {
        await(ready(1), "200 ready\n");
        await(ready(2), "200 ready\n");
      }
      await(ready(1), "404 it is at max-connections\n");
    }
    await(ready(1), "200 ready\n");
  }

  @Test
  void aServerThatIsCutOffClosesItsPortAndTheOthersKeepTheirClients() throws Exception {
    Path blocked = home.resolve("blocked");
    try (Server one = Server.start(config(1));
        Server _ = Server.start(config(2));
        Server three = Server.start(config(3, "--blocked-peers=" + blocked));
        var _ = admin(three)) {
      await(ready(3), "200 ready\n");
      while (!one.serving() || three.ask(Replica::status).get().inSite().members().size() < 3) {
        Thread.sleep(20);
      }
      try (LDAPConnection stays = new LDAPConnection(network + 1, 17388);
          Socket leaves = connect(3)) {
        Files.write(blocked, List.of(network + "1:17389", network + "2:17389"));
        assertThat(leaves.getInputStream().read()).isEqualTo(-1);
        assertThat(stays.getRootDSE()).isNotNull();
      }
      while (!get(ready(3)).startsWith("503")) {
        Thread.sleep(20);
      }
      assertThatThrownBy(() -> connect(3)).isInstanceOf(ConnectException.class);

      Files.delete(blocked);
      await(ready(3), "200 ready\n");
      connect(3).close();
    }
  }

  /** They run until the test has ended. */
  private List<Server> startReadyPair(String... more) throws Exception {
    Server one = keep(Server.start(config(1, more)));
    Server two = keep(Server.start(config(2, more)));
    keep(admin(one));
    keep(admin(two));
    await(ready(1), "200 ready\n");
    await(ready(2), "200 ready\n");
    return List.of(one, two);
  }

  private <T extends AutoCloseable> T keep(T started) {
    running.push(started);
    return started;
  }

  @AfterEach
  void stop() throws Exception {
    while (!running.isEmpty()) {
      running.pop().close();
    }
  }

  @BeforeEach
  void found() throws Exception {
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
  }

  private static String nextStep(Server server) {
    return server.ask(replica -> replica.status().nextStep()).exceptionally(_ -> "").join();
  }

  private static AutoCloseable admin(Server server) {
    Thread admin = Thread.ofPlatform().daemon().start(() -> AdminServer.run(server));
    return () -> {
      // Only its sleep ends the thread. A real server never interrupts it.
      do {
        admin.interrupt();
      } while (!admin.join(Duration.ofMillis(100)));
    };
  }

  private String ready(int number) {
    return "http://" + network + number + ":17390/ready";
  }

  private Socket connect(int number) throws IOException {
    return new Socket(network + number, 17388);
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

  private Config config(int number, String... more) throws IOException {
    Stream<String> usual =
        Stream.of(
            "--data=" + home.resolve(Integer.toString(number)),
            "--credentials=" + home.resolve("credentials"),
            "--address=" + network + number + ":17389",
            "--ldap-listen=" + network + number + ":17388",
            "--admin-listen=" + network + number + ":17390",
            "--peers=" + network + "1:17389",
            "--cache-size=32M",
            "--token=none");
    return Config.parse(Stream.concat(usual, Stream.of(more)).toList());
  }
}
