package dev.ratchet.readonly;

import static dev.ratchet.readonly.Hospital.dn;
import static dev.ratchet.readonly.Hospital.eventually;
import static dev.ratchet.readonly.Hospital.onceTaken;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.EXTERNALBindRequest;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.extensions.StartTLSExtendedRequest;
import com.unboundid.util.ssl.SSLUtil;
import com.unboundid.util.ssl.TrustAllTrustManager;
import dev.ratchet.peer.trust.ServerCertificate;
import dev.ratchet.readonly.Hospital.Machine;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.source.FollowerStatus;
import dev.ratchet.readonly.source.Source;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.server.config.SettingReport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a read-only server tells its source. */
final class ReportsTest {
  @TempDir static Path folder;
  @AutoClose static Hospital hospital;
  static Machine clinic;

  @BeforeAll
  static void found() throws Exception {
    hospital = new Hospital(folder, "hub", "hub");
    Path credentials = Files.createDirectories(folder.resolve("clinic-credentials"));
    ServerCertificate.selfSigned("clinic")
        .write(credentials.resolve("ldap.crt"), credentials.resolve("ldap.key"));
    clinic =
        hospital.addClinic(
            "clinic",
            List.of(),
            "--size-limit=77",
            "--tls-certificate=" + credentials.resolve("ldap.crt"),
            "--tls-key=" + credentials.resolve("ldap.key"));
  }

  @Test
  void itsOwnSettings() {
    eventually(() ->
        assertThat(
                Source.of(clinic.source().server()).orElseThrow().followers().getFirst().settings())
            .contains(new SettingReport("size-limit", "77", "", true)));
  }

  @Test
  void aCertificatesSignInKeepsTheAccountAwake() throws Exception {
    ServerCertificate card = ServerCertificate.selfSigned("ann");
    hospital.addPeople("ann");
    hospital
        .hub()
        .write(
            "dn: cn=password-policy,cn=config",
            "changetype: add",
            "objectClass: ratchetPolicy",
            "ratchetMaxIdle: 8640000");
    hospital
        .hub()
        .write(
            "dn: cn=cards,cn=config",
            "changetype: add",
            "objectClass: ratchetCertificateRule",
            "ratchetCertificateField: cn",
            "ratchetAuthority:: "
                + Base64.getEncoder().encodeToString(card.certificate().getEncoded()));
    clinic.catchUp();
    assertThat(hasSignedIn("ann")).isFalse();

    try (LDAPConnection client = clinic.connect()) {
      client.processExtendedOperation(new StartTLSExtendedRequest(showing(card)));
      assertThat(onceTaken(() -> client.bind(new EXTERNALBindRequest())))
          .isEqualTo(ResultCode.SUCCESS);
    }
    eventually(() -> assertThat(hasSignedIn("ann")).isTrue());
  }

  private static boolean hasSignedIn(String name) throws Exception {
    var directory = hospital.hub().server().directory().orElseThrow();
    return directory.get(Dn.of(dn(name))).first(Types.LAST_SIGN_IN.attr()) != null;
  }

  private static SSLContext showing(ServerCertificate card) throws Exception {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null);
    store.setKeyEntry("own", card.key(), new char[0], new Certificate[] {card.certificate()});
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    return new SSLUtil(keys.getKeyManagers()[0], new TrustAllTrustManager()).createSSLContext();
  }

  @Test
  void itsTroubles() {
    var troubles = new Messages.Troubles(List.of("An alarm."), List.of("A warning."));
    clinic.follower().report(troubles);
    eventually(() ->
        assertThat(Source.of(clinic.source().server()).orElseThrow().followers())
            .extracting(FollowerStatus::troubles)
            .contains(troubles));
  }
}
