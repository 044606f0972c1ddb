package dev.ratchet.admin;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.admin.api.Desk;
import dev.ratchet.admin.desk.DeskActions;
import dev.ratchet.admin.desk.DeskView;
import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.history.History;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.interop.exporting.ExportWarning;
import dev.ratchet.interop.exporting.Exporter;
import dev.ratchet.readonly.source.Redaction;
import dev.ratchet.reconcile.api.Undoing;
import dev.ratchet.reconcile.recover.BackupEntries;
import dev.ratchet.reconcile.recover.Recoveries;
import dev.ratchet.reconcile.recover.Recovery;
import dev.ratchet.reconcile.undo.AuthorUndo;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.schema.Types;
import dev.ratchet.security.Security;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.signin.BindResult;
import dev.ratchet.state.Row;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every kind of bar and factor, against everything that must respect it. */
class BarTableTest extends TwoStores {
  private static final String EVE = "uid=eve,o=h";
  private static final String FOB = "cn=fob,o=h";
  private static final String POLICY = "cn=hers,cn=config";
  private static final String NO_HOUR = "AAAAAAAAAAAAAAAAAAAAAAAAAAAA";
  private static final String SUNDAY_NIGHT = "AQAAAAAAAAAAAAAAAAAAAAAAAAAA";

  @AutoClose private Security security;

  @BeforeEach
  void addEve() throws Exception {
    security = new Security(east.directory, east.writer, east.core, SiteHelp.NONE, null);
    List<String> types =
        List.of(
            "'logonHours' EQUALITY octetStringMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.40",
            "'oathTOTPToken' SUP distinguishedName",
            "'oathHOTPToken' SUP distinguishedName",
            "'ds-auth-totp-shared-secret' SUP description",
            "'ipaUserAuthType' SUP description",
            "'ds-pwp-account-disabled' SUP description",
            "'krbTicketFlags' SUP description");
    for (String type : types) {
      write(
          modify(
              "cn=schema",
              "add: attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.%d NAME %s )"
                  .formatted(types.indexOf(type), type)));
    }
    write(
        person(EVE) + "|objectClass: extensibleObject|title: nurse",
        "dn: " + FOB + "|objectClass: device|oathSecret: 12345678901234567890",
        "dn: " + POLICY + "|objectClass: ratchetPolicy|member: " + EVE,
        "dn: cn=copy,cn=config|objectClass: ratchetAccessRule|ratchetRole: password-reader|member: "
            + CAT,
        "dn: cn=portal,cn=config|objectClass: ratchetAccessRule|ratchetRole: proxy|member: " + CAT);
  }

  /**
   * The columns are the bar, those who let the account in or get its secret all the same, and what
   * the help desk reads. "clinic" is a cut-off read-only server that does not answer 49.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      value = {
        "title: doctor | bind card proxy key hash feed export clinic |",
        "nsAccountLock: TRUE | | disabled",
        "pwdAccountLockedTime: 000001010000Z | | disabled",
        "pwdAccountLockedTime: 20280101000000Z | feed | Wrong passwords",
        "policy pwdLockoutDuration: 0; pwdAccountLockedTime: 20270101000000Z | | until it is unlocked",
        "pwdStartTime: 20280101000000Z | feed | starts at",
        "pwdEndTime: 20270101000000Z | | ended at",
        "policy ratchetMaxIdle: 60 | | dormant",
        "logonHours:: " + NO_HOUR + " | | this hour",
        "logonHours:: " + NO_HOUR + "; undefine logonHours | | this hour",
        "logonHours:: " + SUNDAY_NIGHT + " | feed warning | this hour",
        "lose the name | | conflict",
        "userAccountControl: 262656 | | second factor",
        "ipaUserAuthType: otp | | second factor",
        "ds-auth-totp-shared-secret: JBSWY3DP | | second factor",
        "oathHOTPToken: " + FOB + " | | second factor",
        "oathHOTPToken: " + FOB + "; delete the token | | second factor",
        "oathHOTPToken: " + FOB + "; delete the token; purge | | second factor",
        "oathTOTPToken: " + FOB + " | key clinic |",
        "oathTOTPToken: " + FOB + "; delete the token | key | no authenticator",
        "policy ratchetNeedsCode: TRUE | key | no authenticator",
        "policy ratchetNeedsCode: TRUE; oathSecret: 12345678901234567890 | key clinic |",
        "policy pwdMaxAge: 60 | card | expired",
        "policy pwdMaxAge: 60; policy pwdGraceAuthNLimit: 5 | bind card proxy hash feed export clinic | expired",
        "pwdReset: TRUE | bind card proxy hash feed export clinic | must be changed",
        "userPassword: {CRYPT}!$6$salt$hash | card hash feed export | locked the password",
        "userPassword: !{SHA}AAAAAAAAAAAAAAAAAAAAAAAAAAA= | card hash feed export | locked the password",
        "userPassword: {CRYPT}* | card key hash feed export | no password",
      })
  void itClosesEveryWayButThese(String bar, String open, String reason) throws Exception {
    long id = east.entry(EVE).id();
    take(bar);
    passOnBoth(600_000);
    Entry eve = east.directory.get(id);
    Caller service = bind(CAT).caller();
    ReadAccess feed = security.readAccess(service);
    feed.forFeed();
    String export = export(false);
    boolean exported =
        !recordOf(eve, export)
            .matches("(?s).*\npwd(AccountLockedTime|AccountTmpLockoutEnd|StartTime|EndTime):.*");

    Map<String, Boolean> ways = new LinkedHashMap<>();
    ways.put("bind", !bind(eve.toString()).caller().isAnonymous());
    ways.put("proxy", catchThrowable(() -> security.proxied(service, "dn:" + eve)) == null);
    ways.put(
        "key", security.readAccess(service).attribute(eve, eve.schema().type("sambaNTPassword")));
    ways.put("hash", security.readAccess(service).attribute(eve, Types.USER_PASSWORD));
    ways.put("feed", feed.attribute(eve, Types.USER_PASSWORD));
    ways.put("warning", export.contains("# Warning"));
    ways.put("export", exported && !ways.get("warning"));
    ways.put("clinic", !isBarredInACopyWithoutSecrets(eve));
    ways.put("card", signsInByCertificate(eve));
    ways.values().removeIf(isOpen -> !isOpen);

    assertThat(ways.keySet())
        .containsExactlyInAnyOrder(open == null ? new String[0] : open.split(" ", 0));
    assertThat(desk().view().person(Long.toString(id)).obstacles())
        .hasSize(reason == null ? 0 : 1)
        .allMatch(sentence -> sentence.contains(reason));
  }

  static Stream<String> barsInTheAccount() {
    return Stream.of(
        "nsAccountLock: TRUE",
        "pwdAccountLockedTime: 000001010000Z",
        "pwdAccountLockedTime: 20280101000000Z",
        "pwdStartTime: 20280101000000Z",
        "pwdEndTime: 20270101000000Z",
        "logonHours:: " + NO_HOUR,
        "logonHours:: " + SUNDAY_NIGHT,
        "userAccountControl: 262656",
        "userAccountControl: 514",
        "ds-pwp-account-disabled: TRUE",
        "krbTicketFlags: 64",
        "ipaUserAuthType: otp",
        "ds-auth-totp-shared-secret: JBSWY3DP",
        "oathHOTPToken: " + FOB,
        "oathTOTPToken: " + FOB,
        "oathHOTPToken: " + FOB + "; delete the token",
        "oathTOTPToken: " + FOB + "; delete the token");
  }

  @ParameterizedTest
  @MethodSource("barsInTheAccount")
  void neitherUndoNorRecoverLiftsItUnasked(String bar) throws Exception {
    String attribute = bar.substring(0, bar.indexOf(':'));
    try (WritableStore backup = new WritableStore(folder, 3, east)) {
      passOnBoth(10_000);
      Instant since = Instant.ofEpochMilli(east.core.timeMillis());
      take(bar + "; title: wrong");
      List<String> values = east.values(EVE, attribute);

      undo(since);
      assertThat(east.values(EVE, "title")).containsExactly("nurse");
      assertThat(east.values(EVE, attribute)).isNotEmpty().isEqualTo(values);

      take("title: wrong again");
      recover(backup, EVE);
      assertThat(east.values(EVE, "title")).containsExactly("nurse");
      assertThat(east.values(EVE, attribute)).isEqualTo(values);
      assertThat(bind(EVE).caller().isAnonymous()).isTrue();
    }
  }

  @ParameterizedTest
  @MethodSource("barsInTheAccount")
  void enableSaysEnabledExactlyIfTheAccountCanThenSignIn(String bar) throws Exception {
    take(bar);
    boolean disabled = Bars.disabled(east.entry(EVE));
    Desk.Action enable = new Desk.Action(Long.toString(east.entry(EVE).id()), "enable", "");

    assertThat(catchThrowable(() -> desk().take(enable)) == null)
        .isEqualTo(disabled || bar.equals("oathTOTPToken: " + FOB));
    assertThat(!bind(EVE).caller().isAnonymous()).isEqualTo(disabled);
  }

  @ParameterizedTest
  @ValueSource(strings = {"oathTOTPToken", "oathHOTPToken"})
  void aDeletedTokenShowsInAnExportUntilItIsTakenAway(String attribute) throws Exception {
    take(attribute + ": " + FOB + "; delete the token");
    assertThat(export(true)).contains(attribute + ": " + FOB + ",cn=deleted");

    write(modify(EVE, "delete: %1$s|%1$s: %2$s,cn=deleted".formatted(attribute, FOB)));
    assertThat(bind(EVE).caller().isAnonymous()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAccountThatIsAddedAgainFromABackupStillNeedsItsToken(boolean withToken) throws Exception {
    take("oathTOTPToken: " + FOB);
    try (WritableStore backup = new WritableStore(folder, 3, east)) {
      write(delete(EVE), delete(FOB));
      east.purge();
      recover(backup, withToken ? new String[] {EVE, FOB} : new String[] {EVE});
    }
    assertThat(east.values(EVE, "oathTOTPToken")).containsExactly(withToken ? FOB : "cn=nothing");
    assertThat(bind(EVE).caller().isAnonymous()).isTrue();
  }

  @Test
  void theHelpDeskGetsNoTimeThatIsHiddenFromIt() throws Exception {
    take("pwdStartTime: 20310301080000Z; pwdEndTime: 20260402170000Z");
    write(
        "dn: cn=desk,cn=config|objectClass: ratchetAccessRule|ratchetRole: help-desk|member: "
            + CAT,
        "dn: cn=dates,cn=config|objectClass: ratchetReadRule|ratchetAttribute: pwdStartTime|ratchetAttribute: pwdEndTime");
    DeskView view = new DeskView(east.directory, security, security.readAccess(bind(CAT).caller()));

    assertThat(view.person(Long.toString(east.entry(EVE).id())).obstacles())
        .containsExactly("The account has not started yet.", "The account has ended.");
  }

  @Test
  void aGroupWithAPasswordIsNoAccount() throws Exception {
    String group = "cn=private" + EVE.substring(EVE.indexOf(','));
    write("dn: " + group + "|objectClass: posixGroup|gidNumber: 5000|userPassword: pw");
    DeskView view =
        new DeskView(east.directory, security, security.readAccess(security.operator()));

    assertThat(view.findAccounts(EVE).entries()).hasSize(1);
    assertThat(view.findAccounts(group).entries()).isEmpty();
  }

  private void take(String steps) throws Exception {
    for (String step : steps.split("; ", 0)) {
      String rest = step.substring(step.indexOf(' ') + 1);
      switch (step.split(" ", 0)[0]) {
        case "policy" -> write(replace(POLICY, rest));
        case "delete" -> save(east, delete(FOB));
        case "purge" -> east.purge();
        case "undefine" ->
            write(
                modify(
                    "cn=schema",
                    "delete: attributeTypes|attributeTypes: "
                        + east.directory.schema().addedAttributeTypes().stream()
                            .filter(text -> text.contains(rest))
                            .findAny()
                            .orElseThrow()));
        case "lose" -> {
          save(west, person(EVE));
          exchange();
        }
        default -> write(replace(EVE, step));
      }
    }
  }

  private static String replace(String dn, String line) {
    return modify(dn, "replace: " + line.substring(0, line.indexOf(':')) + "|" + line);
  }

  private void write(String... changes) throws LDAPException {
    for (String ldif : changes) {
      passOnBoth(1000);
      WriteResult result =
          security.write(bind(ADMIN).caller(), east.parse(ldif), WriteOptions.NONE).join();
      assertThat(result.saved()).as("%s: %s", ldif, result.message()).isTrue();
    }
  }

  private BindResult bind(String dn) {
    return security.bind(dn, "pw".getBytes(UTF_8), "127.0.0.1").join();
  }

  private OperatorWrites operator() {
    return new OperatorWrites(security, security.operator(), Requester.STEADFAST, "kim@desk");
  }

  private DeskActions desk() {
    return new DeskActions(
        new DeskView(east.directory, security, security.readAccess(security.operator())),
        operator());
  }

  private String export(boolean withConfig) throws IOException {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    ExportWarning out = new ExportWarning(text);
    Exporter.write(east.directory, folder, out, withConfig, east.core.timeMillis());
    assertThat(out.found().isPresent()).isEqualTo(text.toString(UTF_8).contains("# Warning"));
    return text.toString(UTF_8);
  }

  private static String recordOf(Entry entry, String export) {
    return Stream.of(export.split("\n\n", 0))
        .filter(each -> each.contains("entryUUID: " + entry.uuid()))
        .findAny()
        .orElseThrow();
  }

  private boolean isBarredInACopyWithoutSecrets(Entry account) {
    byte[] blanked = new Redaction(account.schema()).ofRecord(account.row().bytes());
    try (Security clinic =
        new Security(east.directory, east.writer, east.core, SiteHelp.NONE, null)) {
      clinic.readOnlyAccounts().takePasswordsFrom(entry -> entry);
      return clinic.readOnlyAccounts().isBarred(account.with(Row.live(account.id(), blanked)));
    }
  }

  private boolean signsInByCertificate(Entry account) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    write(
        "dn: cn=cards,cn=config|objectClass: ratchetCertificateRule|ratchetCertificateField: subject|ratchetAuthority:: "
            + Base64.getEncoder().encodeToString(certificate("cn=cards", keys).getEncoded()));
    return !security
        .sasl()
        .bind(List.of(certificate(account.toString(), keys)), "", "127.0.0.1")
        .join()
        .caller()
        .isAnonymous();
  }

  private static X509Certificate certificate(String subject, KeyPair keys) throws Exception {
    return new JcaX509CertificateConverter()
        .getCertificate(
            new JcaX509v3CertificateBuilder(
                    new X500Principal("cn=cards"),
                    BigInteger.valueOf(subject.length()),
                    Date.from(Instant.EPOCH),
                    Date.from(Instant.parse("2099-01-01T00:00:00Z")),
                    new X500Principal(subject),
                    keys.getPublic())
                .addExtension(
                    Extension.basicConstraints,
                    true,
                    new BasicConstraints(subject.equals("cn=cards")))
                .addExtension(
                    Extension.extendedKeyUsage,
                    false,
                    new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth))
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
  }

  private void recover(WritableStore backup, String... names) throws IOException {
    passOnBoth(1000);
    BackupEntries entries = new BackupEntries(backup.directory);
    new Recovery(entries, new Recoveries(east.directory, operator()), List.of(), false)
        .run(entries.choose(List.of(names), false), _ -> {});
  }

  private void undo(Instant since) throws IOException {
    passOnBoth(1000);
    try (HistoryStore store = new HistoryStore(folder.resolve("history"))) {
      History history =
          new History() {
            @Override
            public synchronized void catchUp() {
              var journal = east.core.journal();
              store.record(
                  journal.subList((int) store.bookmark().usn(), journal.size()),
                  journal.size(),
                  east.directory.schema());
            }

            @Override
            public HistoryStore store() {
              return store;
            }
          };
      history.catchUp();
      new AuthorUndo(
              new Undoing.Request(ADMIN, since.toString(), "", false, false),
              east.directory,
              history,
              operator(),
              () -> true)
          .run(true, _ -> {});
    }
  }
}
