package dev.ratchet.cli.connect;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.client.Survey;
import dev.ratchet.lab.Lab;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which cluster a command is for, and the connection that they lead to. */
public final class ClusterOptions {
  public static final Path DEFAULT_CONFIG = Path.of("/etc/ratchet/ratchet.conf");
  private static final Duration POLL = Duration.ofMillis(500);

  @Option(names = "--lab", paramLabel = "DIR", description = "The lab in this directory.")
  @Nullable Path lab;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The server with this configuration. Default: /etc/ratchet/ratchet.conf.")
  @Nullable Path config;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description = "Any servers' admin URLs, such as https://ldap1:7390.")
  List<String> urls = List.of();

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "The cluster's credentials, if no lab or configuration names them.")
  @Nullable Path credentials;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for a server's answer. Default: 5.")
  int timeoutSeconds = 5;

  /**
   * A client, and the servers to ask first.
   *
   * @param peers where the local server's peers probably listen, in case it is down or still empty
   */
  public record Connection(
      AdminClient client, Path credentials, List<Member> contacts, List<Member> peers) {
    public ClusterReport survey() throws IOException {
      return Survey.take(client, known());
    }

    /** The first report that is good, or the last one of the wait. */
    public ClusterReport surveyUntil(Predicate<ClusterReport> good, Duration wait)
        throws IOException {
      long deadline = System.nanoTime() + wait.toNanos();
      while (System.nanoTime() - deadline < 0) {
        try {
          ClusterReport cluster = survey();
          if (good.test(cluster)) {
            return cluster;
          }
        } catch (IOException nobodyAnswersYet) {
          // The last try reports it.
        }
        LockSupport.parkNanos(POLL.toNanos());
      }
      return survey();
    }

    public List<Member> known() {
      return Stream.concat(contacts.stream(), peers.stream()).toList();
    }

    /** The server of that name, or without one the first contact that serves. */
    public Member server(@Nullable String name) throws IOException {
      if (name != null) {
        for (Member contact : contacts) {
          if (contact.isCalled(name)) {
            return contact;
          }
        }
        return survey().server(name).server();
      }
      return Survey.best(Survey.ask(client, contacts)).server();
    }
  }

  public Connection connect() throws IOException {
    if (timeoutSeconds < 1) {
      throw new ConfigException("--timeout must be at least 1");
    }
    List<Member> contacts = new ArrayList<>();
    List<Member> peers = new ArrayList<>();
    Path secret = credentials;
    if (lab != null) {
      Lab opened = Lab.open(lab);
      secret = secret != null ? secret : opened.credentials();
      for (var s : opened.servers()) {
        // A stopped server counts only as long as the others list it.
        if (!s.readOnly() && opened.running(s.name())) {
          contacts.add(
              new Member(s.name(), s.peerAddress(), s.site(), s.ldapUrl(), s.consoleUrl()));
        }
      }
      if (contacts.isEmpty()) {
        throw new IOException("the lab is down; start it with 'ratchet lab up " + lab + "'");
      }
    } else if (secret == null || urls.isEmpty()) {
      if (config == null && !Files.exists(DEFAULT_CONFIG)) {
        throw new ConfigException(
            "say which cluster: --lab DIR, --config FILE, or --url URL with --credentials DIR");
      }
      Config own = Config.load(config != null ? config : DEFAULT_CONFIG);
      secret = secret != null ? secret : own.credentials();
      String local = localUrl(own);
      contacts.add(contact(local));
      if (local.startsWith("https:")) {
        String port = local.substring(local.lastIndexOf(':'));
        own.peers()
            .forEach(peer -> peers.add(contact("https://" + peer.replaceAll(":\\d+$", port))));
      }
    }
    if (!urls.isEmpty()) {
      contacts = urls.stream().map(ClusterOptions::contact).toList();
    }
    if (Credential.isIn(secret)) {
      throw new ConfigException(
          "a read-only server's credentials cannot administer; run this on a full server");
    }
    Keyring keyring = Credentials.load(secret);
    return new Connection(
        new AdminClient(() -> keyring, patience(), System.err::println, operator()),
        secret,
        contacts,
        peers);
  }

  /** The address of the server whose own credentials the command uses, if it uses a server's. */
  public Optional<String> ownerOfCredentials() {
    return lab == null && credentials == null
        ? Optional.of(Config.load(config != null ? config : DEFAULT_CONFIG).address())
        : Optional.empty();
  }

  public Duration patience() {
    return Duration.ofSeconds(timeoutSeconds);
  }

  /** The person behind sudo, if there is one. */
  private static String operator() throws IOException {
    return Objects.requireNonNullElse(System.getenv("SUDO_USER"), System.getProperty("user.name"))
        + "@"
        + hostName();
  }

  public static String hostName() throws IOException {
    return Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).getFirst();
  }

  private static Member contact(String url) {
    return new Member(url, "", "", "", url);
  }

  private static String localUrl(Config config) {
    InetSocketAddress listen = config.listenAddress(Setting.ADMIN_LISTEN).orElseThrow();
    if (listen.getAddress().isAnyLocalAddress()) {
      return "https://localhost:" + listen.getPort();
    }
    String scheme = listen.getAddress().isLoopbackAddress() ? "http://" : "https://";
    return scheme + config.text(Setting.ADMIN_LISTEN);
  }
}
