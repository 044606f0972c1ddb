package dev.ratchet.cli.operator;

import dev.ratchet.admin.status.ClientCertificateFiles;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.peer.trust.CertificateNames;
import dev.ratchet.peer.trust.ClientAuthority;
import dev.ratchet.peer.trust.ServerCertificate;
import dev.ratchet.platform.Wording;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.setup.Credentials;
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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ratchet certificate}. */
@Command(
    name = "certificate",
    sortOptions = false,
    description = {
      "Issue or renew a server's certificate for clients, or add host names to it.",
      "It keeps all names that the last one had. A running server takes it up within a second."
    })
public final class CertificateCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The server's configuration. Default: /etc/ratchet/ratchet.conf.")
  Path configFile = ClusterOptions.DEFAULT_CONFIG;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Instead, write ldap.crt, ldap.key and ca.crt here, to be copied to a server.")
  @Nullable Path out;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "One more name, such as ldap.example.org or '*.example.org', or an IP address.")
  List<String> hosts = new ArrayList<>();

  @Option(
      names = "--authority",
      paramLabel = "DIR",
      description =
          "The directory with the signing key. Default: the one beside the server's credentials.")
  @Nullable Path authorityDirectory;

  @Option(
      names = "--new-authority",
      description = "Only make a new authority, in the --authority directory.")
  boolean newAuthority;

  @Override
  public Integer call() throws IOException, CertificateException {
    if (newAuthority) {
      Path directory = namedAuthority("--new-authority");
      Credentials.saveAuthority(directory, ClientAuthority.generate());
      System.out.println(
          "Have clients trust "
              + directory.resolve(Credentials.TRUSTED)
              + " before any server shows a certificate from it.");
    } else if (out != null) {
      ClientAuthority authority = load(namedAuthority("--out"));
      if (hosts.isEmpty() && !Files.exists(ClientCertificateFiles.in(out).certificate())) {
        throw new ConfigException("name the server with --host");
      }
      issue(authority, ClientCertificateFiles.in(Files.createDirectories(out)), hosts, out);
      authority.addTo(out.resolve(Credentials.TRUSTED));
    } else {
      Config config = Config.load(configFile);
      issue(
          authorityFor(config.credentials()),
          ClientCertificateFiles.of(config),
          List.of(config.host()),
          config.credentials());
    }
    return 0;
  }

  private void issue(
      ClientAuthority authority,
      ClientCertificateFiles files,
      List<String> firstNames,
      Path ownedLike)
      throws IOException, CertificateException {
    Set<String> names = new LinkedHashSet<>(firstNames);
    names.add("localhost");
    Path file = files.certificate();
    if (Files.exists(file)) {
      X509Certificate last = read(file);
      String issuer = last.getIssuerX500Principal().getName();
      boolean changeOver = authorityDirectory != null && ClientAuthority.anySigned(last);
      if (!authority.signed(last) && !changeOver) {
        throw new IOException(
            "%s comes from %s; renew it there".formatted(file, Wording.safe(issuer)));
      }
      names.addAll(CertificateNames.of(last).all());
    }
    names.addAll(hosts);
    ServerCertificate issued = authority.issue(List.copyOf(names));
    // Run as root, this must not leave a key that the service cannot read.
    UserPrincipal service = Files.getOwner(Files.exists(files.key()) ? files.key() : ownedLike);
    issued.write(file, files.key());
    Files.setOwner(file, service);
    Files.setOwner(files.key(), service);
    System.out.printf(
        "%s is valid until %s for %s.%n",
        file,
        Wording.time(issued.certificate().getNotAfter().toInstant()),
        String.join(", ", names));
  }

  private ClientAuthority authorityFor(Path credentials) throws IOException {
    if (authorityDirectory != null) {
      return load(authorityDirectory);
    }
    Optional<ClientAuthority> inSecret = Credentials.load(credentials).inUse().asAuthority();
    return inSecret.isPresent() ? inSecret.get() : load(Credentials.defaultAuthority(credentials));
  }

  private Path namedAuthority(String option) {
    if (authorityDirectory == null) {
      throw new ConfigException(option + " needs --authority DIR");
    }
    return authorityDirectory;
  }

  private static ClientAuthority load(Path directory) throws IOException {
    return Credentials.loadAuthority(directory)
        .orElseThrow(() ->
            new IOException(
                directory
                    + " holds no signing key. Where the key is kept, run 'ratchet certificate --authority DIR --host NAME --out DIR', and copy the result to the server"));
  }

  private static X509Certificate read(Path file) throws IOException, CertificateException {
    try (InputStream in = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
  }
}
