package dev.ratchet.cli.connect;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Invocation;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.CommandSignIn;
import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.client.PersonProof;
import dev.ratchet.admin.client.Proof;
import dev.ratchet.admin.client.SecretProof;
import dev.ratchet.admin.client.Survey;
import dev.ratchet.lab.Lab;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.platform.PasswordLine;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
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

  @Option(
      names = "--as",
      paramLabel = "NAME",
      description = "Act as this person, a DN or a sign-in name, and read no cluster secret.")
  @Nullable String person;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description = "Holds that person's password.")
  @Nullable Path passwordFile;

  @Option(
      names = "--cluster-ca",
      paramLabel = "FILE",
      description =
          "With --as, the authority of the servers' certificates. Default: ca.crt in the credentials.")
  @Nullable Path authority;

  @Option(
      names = "--unattended",
      description =
          "For status, dns, backup or archive in a timer or service: its use of the cluster secret is logged, and fires no alert.")
  boolean unattended;

  private Invocation command = new Invocation("unnamed", "", "", false);
  private @Nullable PersonProof signIn;
  private @Nullable AdminClient client;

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
          if (client.refusal().isPresent()) {
            break;
          }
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
    } else if (unattended && !command.mayBeUnattended()) {
      throw new ConfigException(
          "--unattended is only for status, dns, backup and archive; use --as");
    }
    List<Member> given = urls.stream().map(url -> contact(checked(url))).toList();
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
    } else if (person != null && authority != null && !urls.isEmpty()) {
      secret = authority.toAbsolutePath().resolveSibling("");
    } else if (secret == null || urls.isEmpty()) {
      if (config == null && !Files.exists(DEFAULT_CONFIG)) {
        throw new ConfigException(
            "say which cluster: --lab DIR, --config FILE, or --url URL with --credentials DIR or --cluster-ca FILE");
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
      contacts = given;
    }
    Proof proof = proof(secret);
    client =
        client == null
            ? new AdminClient(proof, patience(), System.err::println, command)
            : client.with(proof);
    return new Connection(client, secret, contacts, peers);
  }

  private Proof proof(Path directory) throws IOException {
    if ((person == null) != (passwordFile == null) || (person == null && authority != null)) {
      throw new ConfigException("give --as NAME together with the file of that person's password");
    } else if (person != null && passwordFile != null) {
      if (signIn == null) {
        String password = PasswordLine.of(passwordFile);
        signIn =
            new PersonProof(
                new CommandSignIn(person, password, command),
                authority != null ? authority : directory.resolve(Credentials.TRUSTED));
      }
      return signIn;
    } else if (Credential.isIn(directory)) {
      throw new ConfigException(
          "a read-only server's credentials cannot administer; run this on a full server");
    }
    Keyring keyring = Credentials.load(directory);
    return new SecretProof(() -> keyring);
  }

  /** Whether it reads the secret from a copy that no server keeps current. */
  public boolean hasOwnSecret() {
    return person == null && credentials != null;
  }

  public boolean actsAsPerson() {
    return person != null;
  }

  public String clusterId(Connection connection) throws IOException {
    return actsAsPerson()
        ? connection
            .client
            .get(connection.server(null).adminUrl(), "cluster-id", Note.class)
            .message()
        : Credentials.load(connection.credentials).clusterId().toString();
  }

  /** Before the command runs. */
  public void nameCommand(String name, String subject) throws IOException {
    command = new Invocation(name, subject, operator(), unattended);
  }

  /** Why the person's sign-in was refused, if it was. That is the cause of any later failure. */
  public Optional<String> refusal() {
    return client == null ? Optional.empty() : client.refusal();
  }

  /** A command may give up before it has asked for any change, and that is audited too. */
  public void reportFailure() {
    try {
      if (client != null && command.mayChange()) {
        client.reportFailure();
      }
    } catch (IOException goneOrOfAnEarlierRelease) {
      // Each change that it did ask for has its own line.
    }
  }

  /** The address of the server whose own credentials the command uses, if it uses a server's. */
  public Optional<String> ownerOfCredentials() {
    return lab == null && credentials == null && (person == null || urls.isEmpty())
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

  static String checked(String given) {
    String url = given.strip();
    try {
      if (url.matches("https?://[^/]+/?(#.+)?") && new URI(url).getRawAuthority() != null) {
        return url;
      }
    } catch (URISyntaxException e) {
      // It is refused below.
    }
    throw new ConfigException(
        "'"
            + url
            + "' is not an admin URL; give --url such as https://ldap1:7390,https://ldap2:7390");
  }

  private static Member contact(String url) {
    return new Member(url, "", "", "", url);
  }

  private String localUrl(Config config) {
    InetSocketAddress listen = config.listenAddress(Setting.ADMIN_LISTEN).orElseThrow();
    if (listen.getAddress().isAnyLocalAddress()) {
      // A person checks the certificate's name, and one from another authority lacks localhost.
      return "https://%s:%d"
          .formatted(person == null ? "localhost" : config.host(), listen.getPort());
    }
    String scheme = listen.getAddress().isLoopbackAddress() ? "http://" : "https://";
    return scheme + config.text(Setting.ADMIN_LISTEN);
  }
}
