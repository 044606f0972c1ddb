package dev.ratchet.cli.reconcile;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.platform.PasswordLine;
import dev.ratchet.security.signin.OldDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which server to follow, and the connection that they lead to. */
final class OldServer {
  /** Long enough for a search that has no index. */
  private static final Duration ANSWER_LIMIT = Duration.ofMinutes(5);

  /** {@link FollowCommand#spec} gives the option its real name. */
  static final String OWN_PASSWORD = "--old-password-file";

  @Option(
      names = "--from",
      required = true,
      paramLabel = "URL",
      description = "The old server. An ldap:// URL of another machine is used with StartTLS.")
  String url = "";

  @Option(
      names = "--bind-dn",
      required = true,
      paramLabel = "DN",
      description = "An account that reads everything there, with passwords and without limits.")
  String bindDn = "";

  @Option(names = OWN_PASSWORD, required = true, paramLabel = "FILE", description = "Its password.")
  Path passwordFile = Path.of("");

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "The authority of the old server's certificate, as PEM. Default: Java's own.")
  @Nullable Path authority;

  LDAPConnection connect() throws IOException, LDAPException {
    String password = PasswordLine.of(passwordFile);
    LDAPConnection connection =
        new OldDirectory(url, authority == null ? null : Files.readAllBytes(authority))
            .connect(ANSWER_LIMIT);
    try {
      connection.bind(bindDn, password);
      return connection;
    } catch (LDAPException e) {
      connection.close();
      throw e;
    }
  }
}
