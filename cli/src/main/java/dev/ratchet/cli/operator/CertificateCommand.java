package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.Text;
import dev.ratchet.peer.ServerCertificate;
import dev.ratchet.server.Credentials;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.Setting;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ratchet certificate}. */
@Command(
    name = "certificate",
    description = {
      "Renew this server's certificate for clients, or add host names to it.",
      "The cluster's authority signs it, for this server's host and all names that the last one"
          + " had. A running server takes it up within a second."
    })
public final class CertificateCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The server's configuration. Default: /etc/ratchet/ratchet.conf.")
  Path configFile = Target.DEFAULT_CONFIG;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "One more name, such as ldap.example.org or '*.example.org', or an IP address.")
  List<String> hosts = new ArrayList<>();

  @Override
  public Integer call() throws IOException, CertificateException {
    Config config = Config.load(configFile);
    Path file =
        config
            .path(Setting.TLS_CERTIFICATE)
            .orElseThrow(() -> new IOException(configFile + " sets no tls-certificate"));
    Path key = config.path(Setting.TLS_KEY).orElseThrow();
    var secret = Credentials.load(config.credentials());
    Set<String> names = new LinkedHashSet<>(List.of(config.host(), "localhost"));
    if (Files.exists(file)) {
      X509Certificate last = read(file);
      if (!last.getIssuerX500Principal().equals(secret.certificate().getSubjectX500Principal())) {
        throw new IOException(
            "%s comes from %s; renew it there"
                .formatted(file, Text.safe(last.getIssuerX500Principal().getName())));
      }
      last.getSubjectAlternativeNames().forEach(name -> names.add(String.valueOf(name.get(1))));
    }
    names.addAll(hosts);
    ServerCertificate issued = secret.issue(List.copyOf(names));
    // Run as root, this must not leave a key that the service cannot read.
    UserPrincipal service = Files.getOwner(Files.exists(key) ? key : config.credentials());
    issued.write(file, key);
    Files.setOwner(file, service);
    Files.setOwner(key, service);
    System.out.printf(
        "%s is valid until %s for %s.%n",
        file, Text.time(issued.certificate().getNotAfter().toInstant()), String.join(", ", names));
    return 0;
  }

  private static X509Certificate read(Path file) throws IOException, CertificateException {
    try (InputStream in = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
  }
}
