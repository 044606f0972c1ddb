package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.EXTERNALBindRequest;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.util.ssl.SSLUtil;
import com.unboundid.util.ssl.cert.PKCS8PrivateKey;
import dev.ratchet.ldap.message.Extensions;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.Limits;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManagerFactory;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** SASL EXTERNAL. Each test has an authority and a rule of its own. */
class CertificateBindTest {
  private static final String ISSUER = "cn=issuing";
  private static final AtomicInteger SERIALS = new AtomicInteger();

  @TempDir static Path home;
  @AutoClose static Clinic clinic;
  @AutoClose static LDAPConnection admin;

  private final String rule = "cn=rule" + SERIALS.incrementAndGet() + ",cn=config";
  private final Card authority = issue("cn=cards", null, 1, KeyPurposeId.id_kp_clientAuth);

  private record Card(X509Certificate certificate, KeyPair keys) {}

  CertificateBindTest() throws Exception {}

  @BeforeAll
  static void start() throws Exception {
    Card own = issue("cn=server", null, 1, KeyPurposeId.id_kp_serverAuth);
    var files =
        new LdapSettings.TlsFiles(
            Files.write(home.resolve("crt"), own.certificate.getEncoded()),
            Files.writeString(
                home.resolve("key"),
                new PKCS8PrivateKey(own.keys.getPrivate().getEncoded()).toPEMString()));
    clinic =
        new Clinic(
            home, new LdapSettings(Clinic.ANY_PORT, Clinic.ANY_PORT, files, 1, Limits.DEFAULTS));
    admin = clinic.admin();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "subject|uid=u1,ou=people,dc=clinic,dc=example",
        "uid|cn=x,uid=u1",
        "cn|cn=User 1,cn=User 2"
      })
  void theRulesFieldNamesTheAccount(String field, String subject) throws Exception {
    addRule(field);
    try (LDAPConnection client = connect(card(subject))) {
      for (String wanted : List.of("", "u:u1", "dn:" + user(1))) {
        client.bind(new EXTERNALBindRequest(wanted));
        assertThat(client.processExtendedOperation(Extensions.WHO_AM_I).getValue().stringValue())
            .isEqualTo("dn:" + user(1));
      }
      refused(ResultCode.INVALID_CREDENTIALS, () -> client.bind(new EXTERNALBindRequest("u:u2")));
      assertThat(client.getEntry(user(2))).isNull();
    }
    assertThat(home.resolve("audit.log"))
        .content()
        .containsPattern("asks to be another account; certificate \\w+ of ");
  }

  @Test
  void aSignInWaitsUntilTheWholeSiteShowsItsAccount() throws Exception {
    addRule("uid");
    admin.modify(user(10), new Modification(ModificationType.REPLACE, "nsAccountLock", "TRUE"));
    try (LDAPConnection client = connect(card("uid=u10"))) {
      clinic.replica.commonUsn = clinic.directory.seenUsn();
      admin.modify(user(10), new Modification(ModificationType.DELETE, "nsAccountLock"));
      refused(ResultCode.BUSY, () -> client.bind(new EXTERNALBindRequest()));
    } finally {
      clinic.replica.commonUsn = Long.MAX_VALUE;
    }
  }

  @Test
  void onlyAGoodCertificateOfAnAccountThatMaySignInCounts() throws Exception {
    addRule("subject");
    admin.modify(user(3), new Modification(ModificationType.REPLACE, "nsAccountLock", "TRUE"));
    admin.add(
        "dn: cn=codes,cn=config",
        "objectClass: ratchetPolicy",
        "ratchetNeedsCode: TRUE",
        "member: " + user(4));
    Card namesake = issue("cn=cards", null, 1, KeyPurposeId.id_kp_clientAuth);
    for (Card card :
        List.of(
            issue(user(2), null, 1, KeyPurposeId.id_kp_clientAuth),
            issue(user(2), namesake, 1, KeyPurposeId.id_kp_clientAuth),
            issue(user(2), authority, -1, KeyPurposeId.id_kp_clientAuth),
            issue(user(2), authority, 1, KeyPurposeId.id_kp_serverAuth),
            card(user(3)),
            card(user(4)),
            card(Clinic.ADMIN),
            card(Clinic.EVERYONE),
            card("cn=nobody"))) {
      try (LDAPConnection client = connect(card)) {
        refused(ResultCode.INVALID_CREDENTIALS, () -> client.bind(new EXTERNALBindRequest()));
        client.bind(user(2), "secret-2");
      }
    }
    try (LDAPConnection client = clinic.anonymous()) {
      refused(
          ResultCode.INAPPROPRIATE_AUTHENTICATION, () -> client.bind(new EXTERNALBindRequest()));
    }
  }

  @Test
  void aRuleHoldsOnlyInItsScope() throws Exception {
    addRule("uid");
    admin.modify(rule, new Modification(ModificationType.ADD, "ratchetScope", user(5)));
    try (LDAPConnection inside = connect(card("uid=u5"));
        LDAPConnection outside = connect(card("uid=u6"))) {
      inside.bind(new EXTERNALBindRequest());
      refused(ResultCode.INVALID_CREDENTIALS, () -> outside.bind(new EXTERNALBindRequest()));
    }
  }

  @Test
  void aRevocationHoldsInEveryRule() throws Exception {
    addRule("uid");
    addRule(rule.replace("rule", "second"), "cn");
    Card card = card("cn=User 8,uid=u8");
    assertRevoking(card, card);
  }

  @Test
  void aRevokedIssuerVouchesForNobodyThoughTheRuleListsIt() throws Exception {
    addRule("uid");
    Card issuer = card(ISSUER);
    admin.modify(
        rule,
        new Modification(
            ModificationType.ADD, "ratchetAuthority", issuer.certificate.getEncoded()));
    assertRevoking(issuer, issue("uid=u8", issuer, 1, KeyPurposeId.id_kp_clientAuth));
  }

  private void assertRevoking(Card revoked, Card stopped) throws Exception {
    try (LDAPConnection client = connect(stopped)) {
      client.bind(new EXTERNALBindRequest());
      revoke(revoked);
      refused(ResultCode.INVALID_CREDENTIALS, () -> client.bind(new EXTERNALBindRequest()));
    }
  }

  @Test
  void aDelegateCannotGiveASubjectsNameToAnAccountThatReadsMore() throws Exception {
    addRule("subject");
    String unit = "ou=office,dc=clinic,dc=example";
    admin.add("dn: " + unit, "objectClass: organizationalUnit");
    for (String name : List.of("clerk", "porter")) {
      admin.add("dn: sn=" + name + "," + unit, "objectClass: person", "cn: " + name);
    }
    admin.add(
        "dn: cn=homes,cn=config",
        "objectClass: ratchetReadRule",
        "ratchetAttribute: homePhone",
        "member: sn=clerk," + unit);
    admin.add(
        "dn: cn=office,cn=config",
        "objectClass: ratchetAccessRule",
        "ratchetRole: subtree-administrator",
        "ratchetScope: " + unit,
        "member: " + user(9));
    try (LDAPConnection delegate = clinic.anonymous()) {
      delegate.bind(user(9), "secret-9");
      delegate.modifyDN("sn=porter," + unit, "sn=guard", true);
      refused(
          ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
          () -> delegate.modifyDN("sn=clerk," + unit, "sn=porter", true));
    }
  }

  @Test
  void aRevocationEndsOpenConnections() throws Exception {
    addRule("uid");
    Card card = card("uid=u7");
    try (LDAPConnection client = connect(card)) {
      client.bind(new EXTERNALBindRequest());
      revoke(card);
      refused(
          ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
          () -> Expect.eventually(() -> client.getEntry(user(1)) == null));
      refused(ResultCode.INVALID_CREDENTIALS, () -> client.bind(new EXTERNALBindRequest()));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ratchetAuthority",
        "ratchetRevocationList",
        "ratchetCertificateField",
        "ratchetKeytab"
      })
  void aMalformedSettingIsRefused(String attribute) throws Exception {
    addRule("uid");
    assertThat(
            refused(
                ResultCode.CONSTRAINT_VIOLATION,
                () ->
                    admin.modify(
                        rule, new Modification(ModificationType.REPLACE, attribute, "nonsense"))))
        .hasMessageContaining(attribute + " must");
  }

  private void revoke(Card card) throws Exception {
    byte[] list =
        new JcaX509v2CRLBuilder(authority.certificate, hours(0))
            .addCRLEntry(card.certificate.getSerialNumber(), hours(0), 0)
            .build(signer(authority.keys))
            .getEncoded();
    admin.modify(rule, new Modification(ModificationType.REPLACE, "ratchetRevocationList", list));
  }

  private void addRule(String field) throws Exception {
    addRule(rule, field);
  }

  private void addRule(String dn, String field) throws Exception {
    Entry entry =
        new Entry(
            "dn: " + dn,
            "objectClass: ratchetCertificateRule",
            "ratchetCertificateField: " + field);
    entry.addAttribute("ratchetAuthority", authority.certificate.getEncoded());
    admin.add(entry);
  }

  private Card card(String subject) throws Exception {
    return issue(subject, authority, 1, KeyPurposeId.id_kp_clientAuth);
  }

  private static LDAPConnection connect(Card card) throws Exception {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null);
    store.setKeyEntry(
        "own", card.keys.getPrivate(), new char[0], new X509Certificate[] {card.certificate});
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    SSLUtil tls =
        new SSLUtil(keys.getKeyManagers()[0], new com.unboundid.util.ssl.TrustAllTrustManager());
    return new LDAPConnection(
        tls.createSSLSocketFactory(), "127.0.0.1", clinic.server.tlsAddress().getPort());
  }

  /** Without an issuer it signs itself. */
  private static Card issue(String subject, Card issuer, int hoursLeft, KeyPurposeId purpose)
      throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    X500Principal name = new X500Principal(subject);
    var signed =
        new JcaX509v3CertificateBuilder(
                issuer == null ? name : issuer.certificate.getSubjectX500Principal(),
                BigInteger.valueOf(SERIALS.incrementAndGet()),
                hours(-2),
                hours(hoursLeft),
                name,
                keys.getPublic())
            .addExtension(
                Extension.basicConstraints,
                true,
                new BasicConstraints(issuer == null || subject.equals(ISSUER)))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purpose))
            .build(signer(issuer == null ? keys : issuer.keys));
    return new Card(new JcaX509CertificateConverter().getCertificate(signed), keys);
  }

  private static ContentSigner signer(KeyPair keys) throws Exception {
    return new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate());
  }

  private static Date hours(int fromNow) {
    return Date.from(Instant.now().plus(Duration.ofHours(fromNow)));
  }
}
