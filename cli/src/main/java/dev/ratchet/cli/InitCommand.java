package dev.ratchet.cli;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.cli.connect.HostNames;
import dev.ratchet.interop.importing.ImportSettings.Strictness;
import dev.ratchet.interop.importing.Importer;
import dev.ratchet.schema.Dn;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.setup.Credentials;
import dev.ratchet.server.setup.Founding;
import dev.ratchet.server.setup.FoundingTicket;
import dev.ratchet.server.setup.Refounding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ratchet init}. */
@Command(
    name = "init",
    sortOptions = false,
    description = {
      "Found a cluster: make its credentials and its first data directory.",
      "Run it once. Other servers get a copy of the credentials, and start with no data."
    })
@SuppressWarnings("NullAway.Init")
final class InitCommand implements Callable<Integer> {
  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The first server's data directory.")
  Path data;

  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "DIR",
      description =
          "Where to put the cluster secret and certificates, outside the data directory. The key that signs for clients goes into DIR-authority.")
  Path credentials;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "The first server's settings. Its address and token are recorded, so that no snapshot or clone founds the cluster again. Default: /etc/ratchet/ratchet.conf, if that names this data directory.")
  @Nullable Path config;

  @Option(names = "--ldif", paramLabel = "FILE", description = "Entries to import; may be gzipped.")
  @Nullable Path ldif;

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "An OpenLDAP .schema file or schema LDIF. May be repeated.")
  List<Path> schemas = new ArrayList<>();

  @Option(
      names = "--base",
      paramLabel = "DN",
      description = "The base DN. Default: the LDIF's topmost entry, or dc=fernwood,dc=example.")
  @Nullable String base;

  @Option(
      names = "--admin-password-file",
      paramLabel = "FILE",
      description =
          "The password of cn=admin,BASE; a missing file gets a random one. Default:"
              + " admin-password among the credentials.")
  @Nullable Path passwordFile;

  @Option(
      names = "--accept-open-access",
      description =
          "Import although the old server hid something in a way that is not carried over.")
  boolean acceptOpenAccess;

  @Option(
      names = "--min-password-length",
      paramLabel = "N",
      description = "For new passwords, unless an imported policy says. Default: 8. 0 sets none.")
  int minPasswordLength = 8;

  @Mixin HostNames hosts = new HostNames();

  @Option(
      names = "--keep-entries",
      description =
          "Found again, under new credentials and with no import, on the data directory of a first"
              + " server that no other ever joined.")
  boolean keepEntries;

  @Override
  public Integer call() throws IOException {

    if (keepEntries) {
      foundAgain();
    } else {
      found();
    }
    System.out.println(
        "clients' certificate authority: "
            + Credentials.defaultAuthority(credentials)
            + " (no server needs it)");
    return 0;
  }

  private FoundingTicket ticket() {
    Config server = config == null ? usualSettings() : Config.load(config);
    boolean matches = server != null && absolute(server.data()).equals(absolute(data));
    if (config != null && !matches) {
      throw new IllegalArgumentException(config + " names another data directory than " + data);
    }
    return FoundingTicket.issue(matches ? server : null, System.err::println);
  }

  /** The file may be unfinished, or another server's, so a fault in it does not stop an import. */
  private static @Nullable Config usualSettings() {
    Path file = ClusterOptions.DEFAULT_CONFIG;
    try {
      return Files.isReadable(file) ? Config.load(file) : null;
    } catch (ConfigException e) {
      System.err.println("warning: " + e.getMessage());
      return null;
    }
  }

  private static Path absolute(Path path) {
    return path.toAbsolutePath().normalize();
  }

  private void foundAgain() throws IOException {
    if (ldif != null || !schemas.isEmpty() || base != null || passwordFile != null) {
      throw new IllegalArgumentException(
          "--keep-entries changes no entry; leave out --ldif, --schema, --base and"
              + " --admin-password-file");
    }
    Dn kept = new Refounding(data, credentials, hosts.names).run(ticket());
    System.out.println("base: " + kept);
    System.out.println("administrator: cn=admin," + kept + ", with the same password as before");
    System.out.println("Give the other servers the new credentials, and empty data directories.");
  }

  private void found() throws IOException {
    if (minPasswordLength < 0) {
      throw new IllegalArgumentException("--min-password-length cannot be negative");
    }
    Dn baseDn;
    try {
      baseDn = base == null ? null : Dn.parse(base);
    } catch (LDAPException e) {
      throw new IllegalArgumentException("--base is not a DN: " + e.getMessage(), e);
    }
    Path password = passwordFile == null ? credentials.resolve("admin-password") : passwordFile;
    Importer.Result result =
        new Founding(
                data,
                credentials,
                password,
                hosts.names,
                ldif,
                schemas,
                baseDn,
                new Strictness(acceptOpenAccess, minPasswordLength))
            .run(ticket(), System.err::println);
    System.out.println("base: " + result.base());
    System.out.println("entries: " + result.entries());
    System.out.println("administrator: cn=admin," + result.base());
    System.out.println("password file: " + password);
  }
}
