package dev.ratchet.admin.certificate;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.ldap.tls.PemFiles;
import dev.ratchet.peer.trust.CertificateNames;
import dev.ratchet.peer.trust.ClientAuthority;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.platform.Wording;
import dev.ratchet.server.Server;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;

/** Signs certificates for the cluster's servers, on one that has {@code certificate-authority}. */
public record Issuer(Server server, Replicas replicas) {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);

  /** A server's host, and the certificate that it shows now, as PEM. */
  public record Request(String host, String certificate) {}

  /** A certificate and its key, as PEM. It is empty from a server that signs none. */
  public record Issued(String pem) {}

  /** It names only a listed server, and what this authority has signed before. */
  public Issued issue(Request request) throws IOException {
    Path directory = server.config().path(Setting.CERTIFICATE_AUTHORITY).orElse(null);
    if (directory == null) {
      return new Issued("");
    }
    ClientAuthority authority =
        Credentials.loadAuthority(directory)
            .orElseThrow(() -> new IOException(directory + " holds no signing key"));
    // Any holder of the cluster secret can have a name listed, but cannot make it lead to a server.
    if (replicas.members().stream()
        .noneMatch(each -> each.host().equals(request.host()) && server.reaches(each.address()))) {
      throw new HttpRefusal(403, "the signer reaches no server of the cluster on that host");
    }
    List<String> names =
        signedNames(request, authority)
            .extendedTo(
                request.host(), replicas.pastAndPresent().stream().map(Member::host).toList());
    Issued issued = new Issued(authority.issue(names).pem());
    LOG.log(Level.INFO, "signed a certificate for " + Wording.safe(String.join(", ", names)));
    return issued;
  }

  private static CertificateNames signedNames(Request request, ClientAuthority authority) {
    try {
      for (X509Certificate last : PemFiles.chain(request.certificate().getBytes(US_ASCII))) {
        if (authority.signed(last)) {
          last.verify(authority.certificate().getPublicKey());
          return CertificateNames.of(last);
        }
      }
    } catch (GeneralSecurityException e) {
      throw new HttpRefusal(403, "the present certificate is not sound: " + e.getMessage());
    }
    throw new HttpRefusal(403, "the present certificate comes from another authority");
  }
}
