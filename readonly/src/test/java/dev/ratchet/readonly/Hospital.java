package dev.ratchet.readonly;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldif.LDIFChangeRecord;
import com.unboundid.ldif.LDIFReader;
import dev.ratchet.directory.Directory;
import dev.ratchet.interop.importing.ImportSettings;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Format;
import dev.ratchet.model.SessionToken;
import dev.ratchet.model.Sha256;
import dev.ratchet.readonly.follower.FollowerState;
import dev.ratchet.readonly.follower.ReadOnlyServer;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.readonly.link.Dialer;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.source.NewEnrolment;
import dev.ratchet.readonly.source.Source;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.schema.Dn;
import dev.ratchet.server.Server;
import dev.ratchet.server.ServerProcess;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.setup.Founding;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;

/** Full and read-only servers in this process, on real ports and files. */
final class Hospital implements AutoCloseable {
  static final String BASE = "o=ward";
  static final String ADMIN = "cn=admin," + BASE;
  static final Duration PATIENCE = Duration.ofSeconds(90);

  final List<Machine> full = new ArrayList<>();
  private final List<Machine> all = new ArrayList<>();
  private final Path folder;

  /** Each server has a loopback address of its own, so that no two tests want one port. */
  private final String network =
      "127.%d.%d."
          .formatted(
              ThreadLocalRandom.current().nextInt(1, 255),
              ThreadLocalRandom.current().nextInt(256));

  /** One server for each of the sites' names. */
  Hospital(Path folder, String... sites) throws IOException {
    this(folder, Optional.empty(), sites);
  }

  Hospital(Path folder, Optional<Path> ldif, String... sites) throws IOException {
    this.folder = folder;
    for (String site : sites) {
      full.add(
          new Machine("s" + full.size(), folder.resolve("credentials"), List.of("--site=" + site)));
    }
    Files.writeString(folder.resolve("password"), "the administrator's");
    new Founding(
            full.getFirst().data(),
            folder.resolve("credentials"),
            folder.resolve("password"),
            List.of("localhost"),
            ldif.orElse(null),
            List.of(),
            Dn.of(BASE),
            ImportSettings.Strictness.NONE)
        .run(_ -> {});
    for (Machine machine : full) {
      machine.start();
    }
    eventually(() ->
        assertThat(full)
            .allSatisfy(machine -> {
              ReplicaStatus status = machine.server().ask(Replica::status).join();
              assertThat(status.idsInReserve()).isPositive();
              assertThat(status.voters()).hasSize(Math.min(3, full.size()));
              assertThat(status.witnesses()).hasSize(Math.min(2, full.size() - 1));
              assertThat(status.inSite().members())
                  .hasSize(Collections.frequency(List.of(sites), status.site()));
            }));
  }

  static void eventually(ThrowingRunnable assertions) {
    await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .dontCatchUncaughtExceptions()
        .ignoreExceptions()
        .atMost(PATIENCE)
        .untilAsserted(assertions);
  }

  /** Repeats a request that was refused with nothing done, as any server may do after a stall. */
  static ResultCode onceTaken(Callable<? extends LDAPResult> request) {
    return await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .dontCatchUncaughtExceptions()
        .atMost(PATIENCE)
        .until(
            () -> codeOf(request),
            code -> !code.equals(ResultCode.BUSY) && !code.equals(ResultCode.UNAVAILABLE));
  }

  static ResultCode codeOf(Callable<? extends LDAPResult> request) throws Exception {
    try {
      return request.call().getResultCode();
    } catch (LDAPException e) {
      return e.getResultCode();
    }
  }

  static String dn(String name) {
    return "cn=" + name + "," + BASE;
  }

  static String password(String name) {
    return name.equals("admin") ? "the administrator's" : name + "'s password";
  }

  /** What the files have of {@link #password}, which compression cannot shorten. */
  static String hash(String name) {
    return Base64.getEncoder()
        .encodeToString(Sha256.newDigest().digest(password(name).getBytes(UTF_8)));
  }

  Machine hub() {
    return full.stream().filter(machine -> machine.process != null).findFirst().orElseThrow();
  }

  void addPeople(String... names) throws Exception {
    for (String name : names) {
      hub()
          .write(
              "dn: " + dn(name),
              "changetype: add",
              "objectClass: person",
              "objectClass: extensibleObject",
              "sn: " + name,
              "userPassword: {SHA256}" + hash(name));
    }
  }

  void addGroup(String name, String... members) throws Exception {
    hub().write("dn: " + dn(name), "changetype: add", "objectClass: groupOfMembers");
    for (String member : members) {
      modify(dn(name), "add", "member", dn(member));
    }
  }

  void grant(String role, String member) throws Exception {
    hub()
        .write(
            "dn: cn=" + member + "-rule,cn=config",
            "changetype: add",
            "objectClass: ratchetAccessRule",
            "ratchetRole: " + role,
            "member: " + dn(member));
  }

  void modify(String dn, String verb, String attribute, String value) throws Exception {
    hub()
        .write(
            "dn: " + dn, "changetype: modify", verb + ": " + attribute, attribute + ": " + value);
  }

  static String plainType(String oid, String name) {
    return "( %s NAME '%s' EQUALITY octetStringMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.40 )"
        .formatted(oid, name);
  }

  void redefine(String old, String fresh) throws Exception {
    hub()
        .write(
            "dn: cn=schema",
            "changetype: modify",
            "delete: attributeTypes",
            "attributeTypes: " + old,
            "-",
            "add: attributeTypes",
            "attributeTypes: " + fresh);
  }

  NewEnrolment newEnrolment(String name) {
    return new NewEnrolment(name, hub().server().secret().clusterId());
  }

  /** Enrols and starts a read-only server, and waits until it serves. */
  Machine addClinic(String name, List<String> groups, String... options) throws Exception {
    NewEnrolment made = newEnrolment(name);
    hub().write(made.entry(groups.stream().map(Hospital::dn).toList()).toLDIF());
    Path credentials = Files.createDirectories(folder.resolve(name + "-credentials"));
    Files.writeString(
        credentials.resolve(Credential.FILE_NAME),
        made.credential(hub().server().directory().orElseThrow()).text());
    Machine clinic = new Machine(name, credentials, List.of(options));
    clinic.start();
    clinic.awaitState(FollowerState.SERVING);
    return clinic;
  }

  @Override
  public void close() {
    all.reversed().forEach(Machine::stop);
  }

  /** One server's files, and its process while it runs. */
  final class Machine implements AutoCloseable {
    final Path credentials;
    private final Path home;
    private final String host = network + (all.size() + 1);
    private final List<String> options;
    private ServerProcess process;

    Machine(String name, Path credentials, List<String> options) throws IOException {
      this.credentials = credentials;
      this.options = options;
      home = Files.createDirectories(folder.resolve(name));
      all.add(this);
      newToken();
    }

    Path data() {
      return home.resolve("data");
    }

    String address() {
      return host + ":17389";
    }

    void start(String... more) throws IOException {
      List<String> arguments = new ArrayList<>(options);
      arguments.addAll(List.of(more));
      arguments.addAll(
          List.of(
              "--data=" + data(),
              "--credentials=" + credentials,
              "--address=" + address(),
              "--peers=" + String.join(",", full.stream().map(Machine::address).toList()),
              "--ldap-listen=" + host + ":17388",
              "--blocked-peers=" + home.resolve("blocked"),
              "--fast-hashes=keep",
              "--cache-size=32M"));
      if (!options.contains("--token=none")) {
        arguments.add("--token=file:" + home.resolve("token"));
      }
      Config config = Config.parse(arguments);
      process = Credential.isIn(credentials) ? new ReadOnlyServer(config) : Server.start(config);
      if (process instanceof Server server) {
        server.serveFollowersWith(Source::new);
      }
    }

    void stop() {
      if (process != null) {
        process.close();
        process = null;
      }
    }

    Server server() {
      return (Server) process;
    }

    ReadOnlyServer follower() {
      return (ReadOnlyServer) process;
    }

    ReadOnlyServer.Status status() {
      return ((ReadOnlyServer) process).status();
    }

    Directory directory() {
      return process instanceof Server server
          ? server.directory().orElseThrow()
          : ((ReadOnlyServer) process).directory().orElseThrow();
    }

    Link greet(Dialer dialer) throws IOException {
      Link link = dialer.dial(address());
      link.call(
          Call.HELLO, new Messages.Hello(Format.NEWEST, "test:1", "hub", "").encode(), PATIENCE);
      return link;
    }

    void awaitState(FollowerState state) {
      eventually(() -> assertThat(status().state()).as("%s", status()).isEqualTo(state));
    }

    /** It has tried every source. */
    void awaitTrouble(String text) {
      eventually(() -> assertThat(status().trouble()).contains(text));
    }

    Machine source() {
      return await()
          .pollDelay(Duration.ZERO)
          .atMost(PATIENCE)
          .until(
              () -> {
                String address = status().source();
                return full.stream().filter(it -> it.address().equals(address)).findAny();
              },
              Optional::isPresent)
          .orElseThrow();
    }

    /** Waits until it shows all that the hub does now. */
    void catchUp() {
      Server hub = hub().server();
      SessionToken now =
          hub.handle().orElseThrow().sessionToken(hub.directory().orElseThrow().seenUsn());
      eventually(
          () -> assertThat(((ReadOnlyServer) process).shows(now, Duration.ofSeconds(2))).isTrue());
    }

    void block(List<Machine> others) throws IOException {
      Files.write(home.resolve("next"), others.stream().map(Machine::address).toList());
      Files.move(home.resolve("next"), home.resolve("blocked"), StandardCopyOption.ATOMIC_MOVE);
    }

    void cutOff() throws IOException {
      block(full);
      awaitState(FollowerState.CUT_OFF);
    }

    void newToken() throws IOException {
      Files.writeString(home.resolve("next"), UUID.randomUUID().toString());
      Files.move(home.resolve("next"), home.resolve("token"), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Of a stopped server. */
    Path snapshot() throws IOException {
      Path snapshot = home.resolve(UUID.randomUUID().toString());
      copy(data(), snapshot);
      return snapshot;
    }

    void restore(Path snapshot) throws IOException {
      if (Files.exists(data())) {
        Files.move(data(), home.resolve(UUID.randomUUID().toString()));
      }
      copy(snapshot, data());
    }

    private static void copy(Path from, Path to) throws IOException {
      try (Stream<Path> files = Files.walk(from)) {
        for (Path file : files.toList()) {
          Files.copy(file, to.resolve(from.relativize(file)));
        }
      }
    }

    /**
     * Every byte of its files, and every key and value of its store, since files are compressed.
     */
    String everything() {
      return await()
          .pollDelay(Duration.ZERO)
          .ignoreExceptions()
          .atMost(PATIENCE)
          .until(this::readEverything, Objects::nonNull);
    }

    private String readEverything() throws IOException {
      ByteWriter out = new ByteWriter();
      try (Stream<Path> files = Files.walk(data())) {
        // A process loses its lock when it closes any descriptor of that file.
        for (Path file :
            files.filter(it -> Files.isRegularFile(it) && !it.endsWith("lock")).toList()) {
          out.raw(Files.readAllBytes(file));
        }
      }
      Database store = directory().published().store().database();
      for (Family family : List.of(Family.ENTRIES, Family.NAMES, Family.INDEX)) {
        store.sweep(
            family,
            Keys.number(0),
            Keys.number(Long.MAX_VALUE),
            at -> out.raw(at.key()).raw(at.value()) != null);
      }
      return new String(out.toArray(), ISO_8859_1);
    }

    String auditLog() throws IOException {
      Path log = home.resolve("audit.log");
      return Files.exists(log) ? Files.readString(log) : "";
    }

    LDAPConnection connect() throws LDAPException {
      return new LDAPConnection(host, 17388);
    }

    LDAPConnection connectAs(String name) throws LDAPException {
      LDAPConnection connection = connect();
      assertThat(onceTaken(() -> connection.bind(dn(name), password(name))))
          .isEqualTo(ResultCode.SUCCESS);
      return connection;
    }

    /** The first answer, even if it is busy or unavailable. */
    ResultCode bindOnce(String name, String password) throws Exception {
      try (LDAPConnection connection = connect()) {
        return codeOf(() -> connection.bind(dn(name), password));
      }
    }

    ResultCode bind(String name, String password) throws LDAPException {
      try (LDAPConnection connection = connect()) {
        return onceTaken(() -> connection.bind(dn(name), password));
      }
    }

    void write(String... ldif) throws Exception {
      LDIFChangeRecord change = LDIFReader.decodeChangeRecord(ldif);
      try (LDAPConnection admin = connectAs("admin")) {
        assertThat(onceTaken(() -> change.processChange(admin)))
            .as("%s", change)
            .isEqualTo(ResultCode.SUCCESS);
      }
    }

    Entry read(String reader, String name) throws LDAPException {
      try (LDAPConnection connection = connectAs(reader)) {
        return connection.getEntry(dn(name));
      }
    }

    @Override
    public void close() {
      stop();
    }
  }
}
