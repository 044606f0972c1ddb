package dev.ratchet.system.clients;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.system.Cluster;
import dev.ratchet.system.PortRange;
import dev.ratchet.system.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Debian's OpenLDAP on a free loopback port, as the reference. */
final class Slapd implements AutoCloseable {
  private static final String ADMIN = "cn=admin," + Cluster.BASE;

  private final Path config;
  private final int port;
  private Process process;

  Slapd(Path directory, Path ldif) throws IOException {
    this(directory, ldif, "");
  }

  /** {@code more} ends the configuration. With a null file, the database starts empty. */
  Slapd(Path directory, Path ldif, String more) throws IOException {
    config =
        Files.writeString(
            directory.resolve("slapd.conf"),
            """
            include /etc/ldap/schema/core.schema
            include /etc/ldap/schema/cosine.schema
            include /etc/ldap/schema/inetorgperson.schema
            include /etc/ldap/schema/nis.schema
            modulepath /usr/lib/ldap
            moduleload back_mdb
            moduleload ppolicy
            moduleload syncprov
            database mdb
            suffix "%s"
            rootdn "%s"
            rootpw secret
            directory "%s"
            maxsize 1000000000
            dbnosync
            """
                    .formatted(Cluster.BASE, ADMIN, directory)
                + more);
    if (ldif != null) {
      Programs.run("/usr/sbin/slapadd", "-f", config, "-l", ldif).ok();
    }
    port = PortRange.onePort();
    start();
  }

  /** Also after {@link #close}. */
  void start() throws IOException {
    process =
        new ProcessBuilder(
                "/usr/sbin/slapd",
                "-d",
                "0",
                "-f",
                config.toString(),
                "-h",
                "ldap://127.0.0.1:" + port)
            .inheritIO()
            .start();
  }

  /** The setting that makes it a consumer of that server's feed. */
  static String syncrepl(Cluster cluster, String server, String mode) throws IOException {
    return syncreplAt(cluster, cluster.lab().server(server).ldapUrl(), mode);
  }

  static String syncreplAt(Cluster cluster, String url, String mode) throws IOException {
    return """
    syncrepl rid=1 provider=%s type=%s interval=00:00:00:01 retry="1 +" searchbase="%s"
      bindmethod=simple binddn="%s" credentials="%s"
    """
        .formatted(url, mode, Cluster.BASE, cluster.lab().adminDn(), cluster.lab().adminPassword());
  }

  /** While it is stopped, and with no check against the schema. */
  void add(String ldif) {
    Programs.run(ldif, List.of("/usr/sbin/slapadd", "-s", "-f", config)).ok();
  }

  /** All that it stores, hidden entries too. */
  String export() {
    return Programs.run("/usr/sbin/slapcat", "-f", config).ok();
  }

  void signal(String name) {
    Programs.run("sh", "-c", "kill -" + name + " " + process.pid()).ok();
  }

  LDAPConnection connect() throws LDAPException {
    Cluster.eventually(
        () -> Programs.run("ldapwhoami", "-x", "-H", "ldap://127.0.0.1:" + port).ok());
    return new LDAPConnection("127.0.0.1", port, ADMIN, "secret");
  }

  /** Each value of each entry that any server holds, with the entry's name. */
  static Set<String> content(LDAPConnection server) throws LDAPException {
    Set<String> lines = new TreeSet<>();
    if (server.getEntry(Cluster.BASE) != null) {
      for (var entry :
          server
              .search(Cluster.BASE, SearchScope.SUB, "(!(cn=admin))", "*", "entryUUID")
              .getSearchEntries()) {
        for (var attribute : entry.getAttributes()) {
          for (String value : attribute.getValues()) {
            lines.add(entry.getDN() + " " + attribute.getName() + ": " + value);
          }
        }
      }
    }
    return lines;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
