package dev.ratchet.server;

import dev.ratchet.interop.importing.ImportSettings.Strictness;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.schema.Dn;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.setup.Founding;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.logging.Logger;
import java.util.stream.Stream;

/** A newly founded cluster whose servers run in this process. The founder is called "a". */
final class LocalCluster {
  static final List<String> HOSTS = List.of("localhost");
  static final Dn BASE = Dn.of("o=ward");

  final Path credentials;
  final String first = freeAddress();
  String peers = first;
  volatile Consumer<String> onLog = _ -> {};
  String token = "none";
  private final Path folder;
  private final Logger log = Logger.getLogger(ServerLog.EVENTS);
  private final Queue<String> events = new ConcurrentLinkedQueue<>();

  LocalCluster(Path folder) throws IOException {
    this.folder = folder;
    credentials = folder.resolve("credentials");
    log.setFilter(event -> {
      onLog.accept(event.getMessage());
      return events.add(event.getMessage());
    });
    new Founding(
            folder.resolve("a"),
            credentials,
            folder.resolve("password"),
            HOSTS,
            null,
            List.of(),
            BASE,
            Strictness.NONE)
        .run(_ -> {});
  }

  Server start(String name, String address, String... options) throws IOException {
    return Server.start(config(name, address, options));
  }

  Config config(String name, String address, String... options) {
    Stream<String> usual =
        Stream.of(
            "--data=" + folder.resolve(name),
            "--credentials=" + credentials,
            "--address=" + address,
            "--peers=" + peers,
            "--ldap-listen=" + freeAddress(),
            "--audit-log=none",
            "--cache-size=32M",
            "--token=" + token);
    return Config.parse(Stream.concat(usual, Stream.of(options)).toList());
  }

  void awaitLog(String text) throws InterruptedException {
    while (events.stream().noneMatch(line -> line.contains(text))) {
      Thread.sleep(20);
    }
  }

  /** A host of its own, with a port that the kernel gives to no other socket. */
  static String freeAddress() {
    var random = ThreadLocalRandom.current();
    return "127.%d.%d.%d:10390"
        .formatted(random.nextInt(1, 255), random.nextInt(256), random.nextInt(1, 255));
  }
}
