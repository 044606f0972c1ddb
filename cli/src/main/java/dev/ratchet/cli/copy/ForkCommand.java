package dev.ratchet.cli.copy;

import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.cli.connect.HostNames;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.setup.Fork;
import dev.ratchet.server.setup.FoundingTicket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ratchet fork}. */
@Command(
    name = "fork",
    description = {
      "Turn a stopped copy of a server into a separate directory, for tests.",
      "It keeps every entry and password, and can never replicate with the original again.",
      "It unsets the cluster's audit-syslog."
    })
public final class ForkCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The copy's configuration. Default: /etc/ratchet/ratchet.conf.")
  Path config = ClusterOptions.DEFAULT_CONFIG;

  @Option(names = "--data", paramLabel = "DIR", description = "Instead, this data directory.")
  @Nullable Path data;

  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "DIR",
      description = "A new directory for the fork's own cluster secret and certificates.")
  Path credentials = Path.of("");

  @Mixin HostNames hosts = new HostNames();

  @Override
  public Integer call() throws IOException {
    Path copy = data != null && !isConfigured(data) ? data : dataOf(Config.load(config));
    Path authority =
        new Fork(copy, credentials, hosts.names)
            .run(FoundingTicket.issue(null, System.err::println));
    System.out.printf(
        """
        %s is now a separate directory, which only the credentials in %s open.
        Point credentials, tls-certificate and tls-key there, and list only test servers as peers.
        Its own certificate authority is in %s.
        Keep no copy of the old credentials or their authority on this machine: they administer the original.
        Then start this server, and a second one with the new credentials and an empty data directory.
        """,
        copy, credentials, authority);
    return 0;
  }

  /** Any other data directory may lie beside a real server, which needs its credentials. */
  private boolean isConfigured(Path given) throws IOException {
    Path own = Files.isReadable(config) ? Config.load(config).data() : null;
    return own != null && Files.exists(own) && Files.exists(given) && Files.isSameFile(own, given);
  }

  private Path dataOf(Config own) {
    if (own.has(Setting.AUDIT_SYSLOG)) {
      throw new ConfigException(
          "take audit-syslog out of "
              + config
              + " first, or the tests would appear in the real audit log");
    }
    Fork.requireOldCredentialsGone(own, config);
    return own.data();
  }
}
