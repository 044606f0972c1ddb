package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.Mod;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLNumber;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.asn1.x509.OtherName;
import org.bouncycastle.cert.X509CRLHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.cms.CMSAbsentContent;
import org.bouncycastle.cms.CMSSignedDataGenerator;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateTrustTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final long LATER = NOW + 100_000;

  private record Card(X509Certificate certificate, KeyPair keys) {}

  @TempDir Path folder;
  private int serials;

  @Test
  void anAuthoritysNameConstraintsHoldWhetherOrNotItsRootIsListed() throws Exception {
    Card root = issue(null, LATER, authority(9));
    GeneralSubtree[] own = {
      new GeneralSubtree(new GeneralName(GeneralName.rfc822Name, "a.example"))
    };
    Card agency =
        issue(
            root,
            LATER,
            authority(0),
            Extension.create(Extension.nameConstraints, true, new NameConstraints(own, null)));
    Card inside = issue(agency, LATER, mail("ann@a.example"));
    Card outside = issue(agency, LATER, mail("ann@b.example"));
    assertThat(List.of(trusts(inside, agency), trusts(inside, agency, root))).containsOnly(true);
    assertThat(List.of(trusts(outside, agency), trusts(outside, agency, root))).containsOnly(false);
  }

  @Test
  void aConstraintAppliesOnlyToNamesOfItsForm() throws Exception {
    Card root = issue(null, LATER, authority(9));
    GeneralSubtree[] own = {
      new GeneralSubtree(host("a.example")), new GeneralSubtree(principal("@a.example"))
    };
    GeneralSubtree[] barred = {
      new GeneralSubtree(host("dc.a.example")), new GeneralSubtree(principal("boss@a.example"))
    };
    Card agency =
        issue(
            root,
            LATER,
            authority(0),
            Extension.create(Extension.nameConstraints, true, new NameConstraints(own, barred)));
    for (Extension name :
        List.of(
            mail("ann@b.example"),
            named(host("pump.a.example")),
            named(principal("ann@A.example")))) {
      Card card = issue(agency, LATER, name);
      assertThat(List.of(trusts(card, agency), trusts(card, agency, root))).containsOnly(true);
    }
    for (GeneralName name :
        List.of(
            host("b.example"),
            host("dc.a.example"),
            principal("ann@b.example"),
            principal("boss@a.example"))) {
      Card card = issue(agency, LATER, named(name));
      assertThat(List.of(trusts(card, agency), trusts(card, agency, root))).containsOnly(false);
    }
  }

  @Test
  void aHostNameInTheCnIsHeldToDnsLimitsIfItFindsTheAccount() throws Exception {
    GeneralSubtree[] own = {new GeneralSubtree(host("a.example"))};
    GeneralSubtree[] barred = {new GeneralSubtree(host("dc.a.example"))};
    Card root =
        issue(
            null,
            LATER,
            authority(9),
            Extension.create(Extension.nameConstraints, true, new NameConstraints(own, barred)));
    Card agency = issue("ca.b.example", root, LATER, authority(0));
    for (String cn : List.of("PC.a.example", "Ann J. Lee")) {
      assertThat(trusts(issue(cn, agency, LATER), agency, root)).as(cn).isTrue();
    }
    for (String cn : List.of("b.example", "b.example.", "\uff42.example", "\\ dc.a.example")) {
      Card card = issue(cn, agency, LATER, named(host("pc.a.example")));
      assertThat(trusts(CertificateField.CN, card, agency, root)).as(cn).isFalse();
      assertThat(trusts(CertificateField.SUBJECT, card, agency, root)).as(cn).isFalse();
      assertThat(trusts(CertificateField.DNS, card, agency, root)).as(cn).isTrue();
    }
  }

  @Test
  void authoritiesThatCertifiedEachOtherVouch() throws Exception {
    Card a = issue(null, LATER, authority(9));
    Card b = issue(null, LATER, authority(9));
    assertThat(trusts(issue(a, LATER), certify(a, b), certify(b, a))).isTrue();
    assertThat(trusts(issue(null, LATER), certify(a, b), certify(b, a))).isFalse();
  }

  @Test
  void aListCountsInABundleAndBesideCertificatesAndRemarks() throws Exception {
    Card root = issue(null, LATER, authority(0));
    Card revoked = issue(root, LATER);
    String pem = list(root, serials);
    byte[] der = Base64.getMimeDecoder().decode(pem.replaceAll("-----.*-----", ""));
    CMSSignedDataGenerator bundle = new CMSSignedDataGenerator();
    bundle.addCRL(new X509CRLHolder(der));
    for (byte[] file :
        List.of(
            bundle.generate(new CMSAbsentContent()).getEncoded(),
            (pem + "09 January: fetched\n-----\n").getBytes(UTF_8),
            Arrays.append(der, (byte) '\n'),
            Arrays.concatenate(list(root, 1).getBytes(UTF_8), der),
            Arrays.concatenate(pem.getBytes(UTF_8), root.certificate.getEncoded()))) {
      assertThat(RevocationList.of(file).isWhole()).isTrue();
      assertThat(RevocationList.revoke(List.of(RevocationList.of(file)), revoked.certificate))
          .isTrue();
    }
    for (byte[] file :
        List.of(
            root.certificate.getEncoded(),
            (pem + "Certificate Revocation List (CRL):\n  Vers").getBytes(UTF_8),
            Arrays.concatenate(der, Arrays.copyOf(der, 50)))) {
      assertThat(RevocationList.of(file).isWhole()).isFalse();
    }
  }

  /** Each list is its second, its number and the card's reason: 6 holds, and 8 releases. */
  @ParameterizedTest
  @CsvSource({
    "0 1 6, true",
    "0 1 8, false",
    "0 1 6;0 2 8, false",
    "5 1 8;0 2 6, false",
    "0 1 6;0 1 8, true",
    "0 1 6;0 2 8;0 3 6, true",
    "0 1 1;0 2 8, true"
  })
  void onlyALaterListReleasesACardAndOnlyFromAHold(String lists, boolean refused) throws Exception {
    Card root = issue(null, LATER, authority(0));
    Card card = issue(root, LATER);
    List<RevocationList> given = new ArrayList<>();
    for (String each : lists.split(";", -1)) {
      int[] fields = Stream.of(each.split(" ", -1)).mapToInt(Integer::parseInt).toArray();
      var list = new JcaX509v2CRLBuilder(root.certificate, date(NOW + 1000L * fields[0]));
      list.addExtension(Extension.cRLNumber, false, new CRLNumber(BigInteger.valueOf(fields[1])));
      list.addCRLEntry(card.certificate.getSerialNumber(), date(NOW), fields[2]);
      given.add(RevocationList.of(list.build(signer(root.keys)).getEncoded()));
    }
    assertThat(RevocationList.revoke(given, card.certificate)).isEqualTo(refused);
  }

  @Test
  void anAuthoritysPathLengthHolds() throws Exception {
    Card root = issue(null, LATER, authority(0));
    Card middle = issue(root, LATER, authority(0));
    assertThat(trusts(issue(root, LATER), root)).isTrue();
    assertThat(trusts(issue(middle, LATER), root, middle)).isFalse();

    Card pinned =
        issue(
            null,
            LATER,
            Extension.create(Extension.basicConstraints, true, new BasicConstraints(false)));
    assertThat(trusts(pinned, pinned)).isTrue();
    assertThat(trusts(issue(pinned, LATER), pinned)).isFalse();
  }

  @Test
  void anOpenConnectionEndsWithItsAuthority() throws Exception {
    Card root = issue(null, NOW + 1000, authority(0));
    ClientCertificate shown = new ClientCertificate(List.of(issue(root, LATER).certificate));
    try (WritableStore store = new WritableStore(folder)) {
      store.save(rule("a", root));
      List<CertificateRule> rules = new Configuration(store.directory).certificateRules();
      assertThat(shown.trustedBy(rules, NOW)).hasSize(1);
      assertThat(shown.trustedBy(rules, NOW + 2000)).isEmpty();
    }
  }

  @Test
  void aFileOfListsIsWholeOnlyIfItEndsWithOne() throws Exception {
    String one = list(issue(null, LATER, authority(0)), 1);
    for (int kept = 1; kept < one.length() - 1; kept++) {
      String cut = one + one.substring(0, kept);
      assertThat(RevocationList.of(cut.getBytes(UTF_8)).isWhole()).as(cut).isFalse();
    }
    assertThat(RevocationList.of((one + "-----BEG" + one + one).getBytes(UTF_8)).isWhole())
        .isFalse();
    assertThat(RevocationList.of((one + "a remark\n" + one).getBytes(UTF_8)).isWhole()).isTrue();
  }

  @Test
  void aStoredListThatIsCutShortStopsItsRuleAndStillRevokesInOthers() throws Exception {
    Card root = issue(null, LATER, authority(0));
    Card revoked = issue(root, LATER);
    String list = list(root, serials);
    Card good = issue(root, LATER);
    try (WritableStore store = new WritableStore(folder)) {
      store.save(rule("a", root) + revoking(list + list.substring(0, 90)), rule("b", root));
      List<CertificateRule> rules = new Configuration(store.directory).certificateRules();
      assertThat(new ClientCertificate(List.of(good.certificate)).trustedBy(rules, NOW)).hasSize(1);
      assertThat(new ClientCertificate(List.of(revoked.certificate)).trustedBy(rules, NOW))
          .isEmpty();
    }
  }

  @Test
  void aListIsParsedOnceAndAllListsHaveALimit() throws Exception {
    Card root = issue(null, LATER, authority(0));
    String list = list(root, 10_000);
    RevocationList parsed = RevocationList.of(list.getBytes(UTF_8));
    assertThat(RevocationList.of(list.getBytes(UTF_8))).isSameAs(parsed);
    assertThat(RevocationList.revoke(List.of(parsed), issue(root, LATER).certificate)).isTrue();
    assertThat(RevocationList.revoke(List.of(parsed), issue(issue(null, LATER), LATER).certificate))
        .isFalse();

    try (WritableStore store = new WritableStore(folder)) {
      List<Mod> most =
          List.of(
              new Mod(
                  Mod.Kind.REPLACE, Revocations.ATTR, List.of(new byte[Revocations.MAX_BYTES])));
      Configuration configuration = new Configuration(store.directory);
      configuration.revocations().requireRoom(null, most);
      store.save(rule("a", root) + revoking(list));
      assertThatThrownBy(() -> configuration.revocations().requireRoom(null, most))
          .hasMessageContaining("64 MiB");
    }
  }

  private static boolean trusts(Card card, Card... authorities) {
    return trusts(CertificateField.CN, card, authorities);
  }

  private static boolean trusts(CertificateField field, Card card, Card... authorities) {
    return new Authorities(Stream.of(authorities).map(Card::certificate).toList(), field)
        .vouchFor(List.of(card.certificate), NOW, _ -> false);
  }

  private static String rule(String name, Card authority) throws Exception {
    return "dn: cn=%s,cn=config|objectClass: ratchetCertificateRule|ratchetCertificateField: cn|ratchetAuthority:: %s"
        .formatted(name, Base64.getEncoder().encodeToString(authority.certificate.getEncoded()));
  }

  private static String revoking(String list) {
    return "|ratchetRevocationList:: " + Base64.getEncoder().encodeToString(list.getBytes(UTF_8));
  }

  /** As PEM. It revokes the numbers up to the last. */
  private static String list(Card authority, int last) throws Exception {
    var list = new JcaX509v2CRLBuilder(authority.certificate, date(NOW));
    for (int number = 2; number <= last; number++) {
      list.addCRLEntry(BigInteger.valueOf(number), date(NOW), 0);
    }
    return "-----BEGIN X509 CRL-----\n%s\n-----END X509 CRL-----\n"
        .formatted(
            Base64.getMimeEncoder()
                .encodeToString(list.build(signer(authority.keys)).getEncoded()));
  }

  private static Extension authority(int pathLength) throws Exception {
    return Extension.create(Extension.basicConstraints, true, new BasicConstraints(pathLength));
  }

  private static Extension mail(String address) throws Exception {
    return Extension.create(
        Extension.subjectAlternativeName,
        false,
        new GeneralNames(new GeneralName(GeneralName.rfc822Name, address)));
  }

  private static GeneralName host(String name) {
    return new GeneralName(GeneralName.dNSName, name);
  }

  private static GeneralName principal(String name) {
    return new GeneralName(
        GeneralName.otherName,
        new OtherName(new ASN1ObjectIdentifier("1.3.6.1.4.1.311.20.2.3"), new DERUTF8String(name)));
  }

  private static Extension named(GeneralName name) throws Exception {
    return Extension.create(Extension.subjectAlternativeName, false, new GeneralNames(name));
  }

  private Card certify(Card subject, Card issuer) throws Exception {
    var signed =
        new JcaX509v3CertificateBuilder(
                issuer.certificate,
                BigInteger.valueOf(++serials),
                date(NOW - 1000),
                date(LATER),
                subject.certificate.getSubjectX500Principal(),
                subject.keys.getPublic())
            .addExtension(authority(9))
            .build(signer(issuer.keys));
    return new Card(new JcaX509CertificateConverter().getCertificate(signed), subject.keys);
  }

  /** Without an issuer it signs itself. */
  private Card issue(Card issuer, long until, Extension... extensions) throws Exception {
    return issue("c" + (serials + 1), issuer, until, extensions);
  }

  private Card issue(String cn, Card issuer, long until, Extension... extensions) throws Exception {
    serials++;
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    X500Principal name = new X500Principal("cn=" + cn);
    var builder =
        new JcaX509v3CertificateBuilder(
            issuer == null ? name : issuer.certificate.getSubjectX500Principal(),
            BigInteger.valueOf(serials),
            date(NOW - 1000),
            date(until),
            name,
            keys.getPublic());
    for (Extension extension : extensions) {
      builder.addExtension(extension);
    }
    var signed = builder.build(signer(issuer == null ? keys : issuer.keys));
    return new Card(new JcaX509CertificateConverter().getCertificate(signed), keys);
  }

  private static ContentSigner signer(KeyPair keys) throws Exception {
    return new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate());
  }

  private static Date date(long millis) {
    return Date.from(Instant.ofEpochMilli(millis));
  }
}
