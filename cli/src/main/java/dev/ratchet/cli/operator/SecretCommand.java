package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.SecretMessages.HeldSecrets;
import dev.ratchet.admin.api.SecretMessages.Replacement;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.client.Rotation;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.peer.trust.ClientAuthority;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.platform.Wording;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ratchet secret}. */
@Command(
    name = "secret",
    synopsisSubcommandLabel = "VERB",
    description = "Replace the secret that lets servers join and operators administer.")
public final class SecretCommand {
  private static final String AUTHORITY =
      "Where to keep the key that signs certificates for clients, if the old secret is that key too. Default: beside the credentials.";

  @Command(
      description = {
        "Give every server a new secret, and end the old one. No server restarts.",
        "Other copies of the credentials, as in templates and snapshots, stop working."
      })
  void rotate(
      @Mixin ClusterOptions target,
      @Option(
              names = "--without",
              paramLabel = "SERVER",
              split = ",",
              description = "Servers to leave out. They cannot join until they get the new file.")
          @Nullable List<String> without,
      @Option(names = "--authority", paramLabel = "DIR", description = AUTHORITY)
          @Nullable Path authority)
      throws IOException {
    Set<String> leftOut = new HashSet<>();
    if (without != null) {
      ClusterReport cluster = target.connect().survey();
      without.forEach(name ->
          leftOut.add(cluster.isLinked(name) ? name : cluster.server(name).server().address()));
    }
    replace(target, leftOut, authority, false);
  }

  @Command(description = "Print which secrets each server holds.")
  int show(@Mixin ClusterOptions target) throws IOException {
    ClusterOptions.Connection connection = target.connect();
    boolean all = true;
    for (ServerReport report : connection.survey().servers()) {
      String held =
          report.answered()
              ? connection
                  .client()
                  .ask(report.server().adminUrl(), "secret", HeldSecrets.class)
                  .description()
              : report.nextStep();
      System.out.println(Wording.safe(report.server().name() + ": " + held));
      all &= report.answered();
    }
    return all ? 0 : 1;
  }

  @Command(
      description = {
        "Take the next of a rotation's three steps in one copy of the credentials.",
        "It is for hosts that supply the file themselves. Give it to every server after each step."
      })
  void step(
      @Option(
              names = "--credentials",
              required = true,
              paramLabel = "DIR",
              description = "The copy that the hosts get theirs from.")
          Path credentials,
      @Option(names = "--authority", paramLabel = "DIR", description = AUTHORITY)
          @Nullable Path authority)
      throws IOException {
    keepAuthority(credentials, authority);
    Keyring next = Credentials.load(credentials).step();
    Credentials.replace(credentials, next);
    System.out.printf(
        "%s now %s. Give it to every server.%n", credentials.resolve(Keyring.FILE_NAME), next);
    System.out.println(
        next.rotating()
            ? "Take the next step when 'ratchet secret show' says the same of them all."
            : "That ends the rotation.");
  }

  /** A removed server knows the secret. The removal stands even if that cannot be replaced yet. */
  static void replaceAfterRemoving(ClusterOptions target, Set<String> removed) throws IOException {
    try {
      replace(target, removed, null, true);
    } catch (IOException e) {
      throw new IOException(
          "the removal stands and can be run again, but the removed servers' credentials STILL WORK, because the cluster secret could not be replaced: "
              + e.getMessage(),
          e);
    }
  }

  /** The number of the newest secret that those servers may know. */
  static int newestKnownTo(ClusterOptions target, Set<String> servers) throws IOException {
    ClusterOptions.Connection connection = target.connect();
    return target.actsAsPerson()
        ? Rotation.newestHeld(connection.client(), connection.known(), servers)
        : rotation(target, servers, _ -> {}).newestHeld();
  }

  private static void replace(
      ClusterOptions target, Set<String> leftOut, @Nullable Path authority, boolean forRemoval)
      throws IOException {
    if (target.actsAsPerson()) {
      haveServerReplace(target.connect(), leftOut, forRemoval);
      return;
    }
    Path credentials = target.connect().credentials();
    if (target.ownerOfCredentials().filter(leftOut::contains).isPresent()) {
      throw new IOException(
          "this server is to be left out, but its credentials would get the new secret; rotate on another server");
    }
    keepAuthority(credentials, authority);
    Rotation.Outcome outcome =
        rotation(target, leftOut, line -> System.err.println(Wording.safe(line))).run(forRemoval);
    System.out.printf(
        "The cluster now accepts only secret %d. Copy %s to wherever new servers and operators get theirs.%n",
        outcome.number(), credentials.resolve(Keyring.FILE_NAME).normalize());
    printAway(outcome);
    if (Files.exists(credentials.resolve("admin-password"))) {
      System.out.println(
          "The credentials hold admin-password too. If that password still works, change it.");
    }
  }

  /** A person never sees the new secret. */
  private static void haveServerReplace(
      ClusterOptions.Connection connection, Set<String> leftOut, boolean forRemoval)
      throws IOException {
    Member server = connection.server(null);
    Rotation.Outcome outcome =
        connection
            .client()
            .post(
                server.adminUrl(),
                forRemoval ? "secret/after-removal" : "secret/replace",
                new Replacement(List.copyOf(leftOut)),
                Rotation.Outcome.class);
    System.out.printf(
        "The cluster now accepts only secret %d. Copy %s from %s to wherever new servers get theirs.%n",
        outcome.number(), Keyring.FILE_NAME, Wording.safe(server.name()));
    printAway(outcome);
  }

  private static void printAway(Rotation.Outcome outcome) {
    if (!outcome.away().isEmpty()) {
      System.out.println(
          "These did not answer, and accept the old secret until they are back in touch and get the new one by themselves: "
              + Wording.safe(
                  String.join(", ", outcome.away().stream().map(Member::name).toList())));
    }
  }

  private static Rotation rotation(
      ClusterOptions target, Set<String> leftOut, Consumer<String> progress) throws IOException {
    ClusterOptions.Connection connection = target.connect();
    return new Rotation(
        connection.credentials(), connection.known(), leftOut, connection.client(), progress);
  }

  /** Without this, ending a secret that also signs for clients would end their renewals. */
  private static void keepAuthority(Path credentials, @Nullable Path chosen) throws IOException {
    if (Credentials.load(credentials).inUse().asAuthority().orElse(null)
        instanceof ClientAuthority authority) {
      Path directory = chosen != null ? chosen : Credentials.defaultAuthority(credentials);
      Credentials.saveAuthority(directory, authority);
      System.out.println(
          "The key that signs certificates for clients is kept in "
              + directory
              + ". No server needs it: move it to a safe place.");
    }
  }
}
