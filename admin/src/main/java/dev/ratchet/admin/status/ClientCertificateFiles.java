package dev.ratchet.admin.status;

import dev.ratchet.ldap.tls.CertifiedKey;
import dev.ratchet.ldap.tls.LdapCertificate;
import dev.ratchet.platform.PairFiles;
import dev.ratchet.server.ServerProcess;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.nio.file.Path;

/** The certificate that browsers see, and its key: as configured, or else among the credentials. */
public record ClientCertificateFiles(Path certificate, Path key) {
  public static ClientCertificateFiles of(Config config) {
    ClientCertificateFiles usual = in(config.credentials());
    return new ClientCertificateFiles(
        config.path(Setting.TLS_CERTIFICATE).orElse(usual.certificate),
        config.path(Setting.TLS_KEY).orElse(usual.key));
  }

  public static ClientCertificateFiles in(Path directory) {
    return new ClientCertificateFiles(
        directory.resolve(Credentials.CERTIFICATE), directory.resolve(Credentials.KEY));
  }

  /** The last good pair, if the server has one for LDAP. */
  public static CertifiedKey inUse(ServerProcess server) throws IOException {
    return server.ldap().tls().orElse(null) instanceof LdapCertificate checked
        ? checked.shown()
        : CertifiedKey.of(of(server.config()).pair().read());
  }

  public PairFiles pair() {
    return new PairFiles(certificate, key);
  }
}
