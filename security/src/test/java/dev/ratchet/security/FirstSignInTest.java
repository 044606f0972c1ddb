package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.listener.InMemoryDirectoryServer;
import com.unboundid.ldap.listener.InMemoryDirectoryServerConfig;
import com.unboundid.ldap.listener.InMemoryListenerConfig;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.util.ssl.SSLUtil;
import com.unboundid.util.ssl.cert.PublicKeyAlgorithmIdentifier;
import com.unboundid.util.ssl.cert.SignatureAlgorithmIdentifier;
import dev.ratchet.schema.Times;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Policies;
import java.net.InetAddress;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import javax.net.ssl.KeyManagerFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bob has no password here, and "old" in the old directory. */
class FirstSignInTest extends TwoServers {
  @AutoClose private InMemoryDirectoryServer old;

  @BeforeEach
  void startOldDirectory() throws Exception {
    var config = new InMemoryDirectoryServerConfig(BOB);
    config.setSchema(null);
    config.setListenerConfigs(
        InMemoryListenerConfig.createLDAPConfig("old", InetAddress.getLoopbackAddress(), 0, null));
    old = new InMemoryDirectoryServer(config);
    old.startListening();
    putInOld(server.entry(BOB).uuid());
    assertThat(reproduce(modify(BOB, "delete: userPassword|-|replace: pwdLastSet|pwdLastSet: 1")))
        .isZero();
    server.save(
        policy("ratchetNtHash: TRUE|ratchetOldDirectory: ldap://127.0.0.1:" + old.getListenPort()));
    heal();
    pass(1000);
  }

  private void putInOld(UUID uuid) throws Exception {
    old.clear();
    old.add("dn: " + BOB, "objectClass: person", "userPassword: old", "entryUUID: " + uuid);
  }

  @Test
  void theFirstSignInStoresThePasswordForEveryServer() {
    assertThat(server.signsIn(BOB, "wrong")).isFalse();
    Caller here = server.bind(BOB, "old").caller();
    assertThat(other.signsIn(BOB, "old")).isTrue();
    old.shutDown(true);
    heal();
    assertThat(List.of(server, other)).allMatch(each -> each.signsIn(BOB, "old"));
    assertThat(server.values(BOB, "sambaNTPassword")).hasSize(1);
    assertThat(reads(here, ANN, "cn")).isTrue();
  }

  @Test
  void nothingIsStoredJustAfterAForcedReset() throws Exception {
    old.modify("dn: " + BOB, "changetype: modify", "add: pwdLastSet", "pwdLastSet: 0");
    assertThat(server.signsIn(BOB, "old")).isTrue();
    assertThat(server.values(BOB, "userPassword")).isEmpty();
  }

  @Test
  void itLosesToAnEarlierResetInAnotherSite() {
    other.save(set(BOB, "userPassword", "reset"));
    pass(1000);
    assertThat(server.signsIn(BOB, "old")).isTrue();
    heal();
    assertThat(server.signsIn(BOB, "old")).isFalse();
    assertThat(server.signsIn(BOB, "reset")).isTrue();
  }

  @Test
  void neitherANamesakesPasswordNorADeletedOneSignsIn() throws Exception {
    putInOld(UUID.randomUUID());
    assertThat(server.signsIn(BOB, "old")).isFalse();
    putInOld(server.entry(BOB).uuid());
    server.save(set(BOB, "userPassword", ""));
    assertThat(server.signsIn(BOB, "old")).isFalse();
  }

  @Test
  void aPasswordThatIsDeletedByItsValueStaysVoid() {
    assertThat(server.signsIn(BOB, "old")).isTrue();
    server.save(modify(BOB, "delete: userPassword|userPassword: old"));
    assertThat(server.signsIn(BOB, "old")).isFalse();
    server.save(set(BOB, "pwdLastSet", "-1"));
    assertThat(server.signsIn(BOB, "old")).isFalse();
  }

  private long ticksNow() {
    return Times.ticks(Times.text(server.core.timeMillis()).getBytes(UTF_8));
  }

  private void changedInOld(long ticks) throws Exception {
    old.modify(BOB, new Modification(ModificationType.REPLACE, "pwdLastSet", Long.toString(ticks)));
  }

  @Test
  void nothingIsStoredWhileTheOldDirectoryMayTakeThePreviousPassword() throws Exception {
    changedInOld(ticksNow());
    assertThat(reads(server.bind(BOB, "old").caller(), ANN, "cn")).isTrue();
    assertThat(server.values(BOB, "userPassword")).isEmpty();
    pass(66 * 60_000);
    assertThat(server.signsIn(BOB, "old")).isTrue();
    assertThat(server.values(BOB, "userPassword")).hasSize(1);
  }

  @Test
  void anOldServerThatIsBehindTheFollowedOneIsNotBelieved() throws Exception {
    assertThat(reproduce(set(BOB, "pwdLastSet", "2000"))).isZero();
    changedInOld(1000);
    assertThat(server.bind(BOB, "old").code()).isEqualTo(ResultCode.BUSY);
    changedInOld(2000);
    assertThat(server.signsIn(BOB, "old")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"localhost, 0", "elsewhere, 51"})
  void overTlsTheOldServerNeedsTheAuthoritysCertificateForItsName(String name, int code)
      throws Exception {
    var certificate =
        com.unboundid.util.ssl.cert.X509Certificate.generateSelfSignedCertificate(
            SignatureAlgorithmIdentifier.SHA_256_WITH_ECDSA,
            PublicKeyAlgorithmIdentifier.EC,
            256,
            new DN("cn=" + name),
            0,
            System.currentTimeMillis() + 3_600_000);
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null);
    store.setKeyEntry(
        "old",
        certificate.getSecond().getPrivate(),
        new char[0],
        new Certificate[] {certificate.getFirst().toCertificate()});
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    var config = new InMemoryDirectoryServerConfig(old.getConfig());
    config.setListenerConfigs(
        InMemoryListenerConfig.createLDAPSConfig(
            "tls",
            InetAddress.getLoopbackAddress(),
            0,
            new SSLUtil(keys.getKeyManagers(), null).createSSLServerSocketFactory(),
            null));
    old.close();
    old = new InMemoryDirectoryServer(config);
    old.startListening();
    putInOld(server.entry(BOB).uuid());

    String byName =
        set(Policies.GENERAL, "ratchetOldDirectory", "ldaps://localhost:" + old.getListenPort());
    server.save(byName);
    assertThat(server.bind(BOB, "old").code()).isEqualTo(ResultCode.BUSY);
    server.save(
        modify(
            Policies.GENERAL,
            "add: ratchetOldAuthority|ratchetOldAuthority:: "
                + Base64.getEncoder()
                    .encodeToString(certificate.getFirst().toPEMString().getBytes(UTF_8))));
    assertThat(server.bind(BOB, "old").code().intValue()).isEqualTo(code);
  }

  @Test
  void guessesLockTheAccount() {
    server.guess(BOB, 20);
    assertThat(server.signsIn(BOB, "old")).isFalse();
  }

  @Test
  void aDeadOldServerStopsOnlyThoseWhoNeedIt() {
    old.shutDown(true);
    assertThat(server.bind(BOB, "old").code()).isEqualTo(ResultCode.BUSY);
    assertThat(server.signsIn(ANN, "pw")).isTrue();
  }
}
