package dev.ratchet.system.clients;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.system.Cluster;
import dev.ratchet.system.Programs;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;

/** Debian's OpenLDAP on a free loopback port, as the reference. */
final class Slapd implements AutoCloseable {
  private static final String ADMIN = "cn=admin," + Cluster.BASE;

  private final Process process;
  private final int port;

  Slapd(Path directory, Path ldif) throws IOException {
    Path config =
        Files.writeString(
            directory.resolve("slapd.conf"),
            """
            include /etc/ldap/schema/core.schema
            include /etc/ldap/schema/cosine.schema
            include /etc/ldap/schema/inetorgperson.schema
            include /etc/ldap/schema/nis.schema
            modulepath /usr/lib/ldap
            moduleload back_mdb
            database mdb
            suffix "%s"
            rootdn "%s"
            rootpw secret
            directory "%s"
            maxsize 1000000000
            dbnosync
            """
                .formatted(Cluster.BASE, ADMIN, directory));
    Programs.run("/usr/sbin/slapadd", "-f", config, "-l", ldif).ok();
    try (ServerSocket free = new ServerSocket(0)) {
      port = free.getLocalPort();
    }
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

  LDAPConnection connect() throws LDAPException {
    Cluster.eventually(
        () -> Programs.run("ldapwhoami", "-x", "-H", "ldap://127.0.0.1:" + port).ok());
    return new LDAPConnection("127.0.0.1", port, ADMIN, "secret");
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
