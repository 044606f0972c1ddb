package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.security.hashing.Entropy;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Policies;
import dev.ratchet.security.signin.KerberosExchange;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.Map;
import java.util.Set;
import javax.security.auth.Subject;
import javax.security.auth.kerberos.KerberosPrincipal;
import javax.security.auth.kerberos.KerberosTicket;
import org.apache.kerby.kerberos.kerb.crypto.EncryptionHandler;
import org.apache.kerby.kerberos.kerb.keytab.Keytab;
import org.apache.kerby.kerberos.kerb.keytab.KeytabEntry;
import org.apache.kerby.kerberos.kerb.type.KerberosTime;
import org.apache.kerby.kerberos.kerb.type.base.EncryptionKey;
import org.apache.kerby.kerberos.kerb.type.base.EncryptionType;
import org.apache.kerby.kerberos.kerb.type.base.KeyUsage;
import org.apache.kerby.kerberos.kerb.type.base.PrincipalName;
import org.apache.kerby.kerberos.kerb.type.base.TransitedEncoding;
import org.apache.kerby.kerberos.kerb.type.base.TransitedEncodingType;
import org.apache.kerby.kerberos.kerb.type.ticket.EncTicketPart;
import org.apache.kerby.kerberos.kerb.type.ticket.Ticket;
import org.apache.kerby.kerberos.kerb.type.ticket.TicketFlags;
import org.ietf.jgss.GSSContext;
import org.ietf.jgss.GSSManager;
import org.ietf.jgss.MessageProp;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** SASL GSSAPI, with tickets that the test seals in place of a KDC. */
class TicketTest extends TwoServers {
  private static final String REALM = "H.EXAMPLE";
  private static final String SERVICE = "ldap/localhost@" + REALM;
  private static final EncryptionKey KEY =
      new EncryptionKey(EncryptionType.AES128_CTS_HMAC_SHA1_96, Entropy.bytes(16));
  private static final byte NO_LAYER = 1;
  private static final byte ENCRYPTED = 4;

  @BeforeEach
  void addKeytab() throws Exception {
    Keytab keytab = new Keytab();
    keytab.addEntry(new KeytabEntry(new PrincipalName(SERVICE), KerberosTime.now(), 1, KEY));
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    keytab.store(file);
    pass(System.currentTimeMillis() - server.core.timeMillis());
    server.save(
        policy("ratchetKeytab:: " + Base64.getEncoder().encodeToString(file.toByteArray())),
        named(ANN, "userPrincipalName", "ann"));
  }

  private static String named(String dn, String attribute, String name) {
    return modify(
        dn,
        "add: objectClass|objectClass: extensibleObject|-|add: %1$s|%1$s: %2$s@%3$s"
            .formatted(attribute, name, REALM));
  }

  @Test
  void aLineThatOthersCanReadNeedsMutualProofAndALayer() throws Exception {
    assertThat(signIn("ann", false, true, ENCRYPTED)).isEqualTo(ANN);
    assertThat(signIn("ann", false, true, NO_LAYER)).isEmpty();
    assertThat(signIn("ann", false, false, ENCRYPTED)).isEmpty();
    assertThat(signIn("ann", true, false, NO_LAYER)).isEqualTo(ANN);
  }

  @Test
  void aTicketIsNoSecondFactor() throws Exception {
    server.save(set(Policies.GENERAL, "ratchetNeedsCode", "TRUE"));
    assertThat(signIn("ann", true, true, ENCRYPTED)).isEmpty();
  }

  @Test
  void aLockoutHolds() throws Exception {
    server.guess(ANN, 20);
    assertThat(signIn("ann", true, true, ENCRYPTED)).isEmpty();
  }

  private void keepPrincipalsHere() {
    String definition =
        "|attributeTypes: ( 1.3.6.1.4.1.32473.%d NAME '%s' EQUALITY caseExactIA5Match SYNTAX 1.3.6.1.4.1.1466.115.121.1.26 )";
    server.save(
        modify(
            "cn=schema",
            "add: attributeTypes"
                + definition.formatted(1, "krbPrincipalName")
                + definition.formatted(2, "krbCanonicalName")
                + definition.formatted(3, "krbAllowedToDelegateTo")),
        named(BOB, "krbPrincipalName", "bob"),
        role("lab", "subtree-administrator", BOB, LAB));
  }

  @Test
  void aDelegateCanNeitherMakeNorTakeOverAPrincipalThatGetsOthersTickets() {
    keepPrincipalsHere();
    Caller delegate = server.signIn(BOB);
    server.save(modify(CAT, "add: objectClass|objectClass: extensibleObject"));
    Map.of("krbAllowedToDelegateTo", SERVICE, "krbPrincipalName", "krbtgt/" + REALM + "@" + REALM)
        .forEach((attribute, value) -> {
          assertThat(server.code(delegate, set(CAT, attribute, value))).isEqualTo(50);
          server.save(set(CAT, attribute, value));
          assertThat(server.code(delegate, set(CAT, "userPassword", "known"))).isEqualTo(50);
          server.save(set(CAT, attribute, ""));
          assertThat(server.code(delegate, set(CAT, "userPassword", "known"))).isZero();
        });
  }

  @Test
  void principalsAreGuardedWithoutAKeytabToo() {
    keepPrincipalsHere();
    server.save(set(Policies.GENERAL, "ratchetKeytab", ""));
    Caller delegate = server.signIn(BOB);
    assertThat(server.code(delegate, named(CAT, "krbCanonicalName", "bob"))).isEqualTo(50);
    assertThat(server.code(delegate, named(CAT, "krbPrincipalName", "bob"))).isEqualTo(19);
  }

  @Test
  void aProxyCannotActForAPrincipalThatGetsOthersTickets() throws Exception {
    keepPrincipalsHere();
    server.save(role("portal", "proxy", ANN));
    Caller portal = server.signIn(ANN);
    assertThat(server.security.proxied(portal, "dn:" + CAT).dn()).isEqualTo(CAT);
    server.save(named(CAT, "krbAllowedToDelegateTo", "ldap/localhost"));
    assertThatThrownBy(() -> server.security.proxied(portal, "dn:" + CAT))
        .hasMessageContaining("may not act");
  }

  @Test
  void aTicketsHolderSetsAFirstPassword() throws Exception {
    server.save(
        "dn: uid=dee,o=h|objectClass: inetOrgPerson|cn: Dee|sn: Dee",
        named("uid=dee,o=h", "userPrincipalName", "dee"));
    Caller dee = caller("dee", true, true, ENCRYPTED);
    assertThat(server.code(dee, set(dee.dn(), "userPassword", "first"))).isZero();
    assertThat(server.signsIn(dee.dn(), "first")).isTrue();
  }

  @Test
  void aDelegateCannotNameAnAccountThatReadsMore() {
    keepPrincipalsHere();
    server.save(readRule("mail", "ratchetAttribute: mail|member: " + CAT));
    assertThat(server.code(server.signIn(BOB), named(CAT, "krbPrincipalName", "friend")))
        .isEqualTo(50);
  }

  @Test
  void aDelegateCannotBorrowAnothersPrincipal() throws Exception {
    keepPrincipalsHere();
    assertThat(signIn("bob", true, true, ENCRYPTED)).isEqualTo(BOB);
    assertThat(signIn("ann", true, true, ENCRYPTED)).isEmpty();
    assertThat(server.code(server.signIn(BOB), named(CAT, "krbPrincipalName", "bob")))
        .isEqualTo(19);
    assertThat(server.code(server.signIn(BOB), named(CAT, "krbCanonicalName", "bob")))
        .isEqualTo(50);
  }

  @Test
  void aServerWhoseClockIsFarOffChecksNone() {
    pass(3_600_000);
    assertThatThrownBy(() -> server.security.sasl().beginKerberos(true))
        .hasMessageContaining("clock");
  }

  @Test
  void aMalformedTokenIsRefusedLikeAWrongPassword() throws Exception {
    KerberosExchange exchange = server.security.sasl().beginKerberos(false);
    assertThat(exchange.step(new byte[] {0x60, 2, 6, 0})).isNull();
    assertThat(server.security.sasl().bind(exchange, "127.0.0.1").join().code())
        .isEqualTo(ResultCode.INVALID_CREDENTIALS);
  }

  /** The account's DN, or empty if it is refused. */
  private String signIn(String name, boolean confidential, boolean mutual, byte layer)
      throws Exception {
    return caller(name, confidential, mutual, layer).dn();
  }

  private Caller caller(String name, boolean confidential, boolean mutual, byte layer)
      throws Exception {
    KerberosExchange exchange = server.security.sasl().beginKerberos(confidential);
    Subject holder = new Subject(false, Set.of(), Set.of(), Set.of(ticket(name)));
    GSSManager manager = GSSManager.getInstance();
    GSSContext client = manager.createContext(manager.createName(SERVICE, null), null, null, 0);
    client.requestMutualAuth(mutual);
    byte[] reply =
        exchange.step(Subject.callAs(holder, () -> client.initSecContext(new byte[0], 0, 0)));
    if (mutual) {
      client.initSecContext(reply, 0, reply.length);
      reply = exchange.step(new byte[0]);
    }
    if (reply != null) {
      assertThat(
              exchange.step(client.wrap(new byte[] {layer, 1, 0, 0}, 0, 4, new MessageProp(false))))
          .isNull();
    }
    return server.security.sasl().bind(exchange, "127.0.0.1").join().caller();
  }

  private static KerberosTicket ticket(String name) throws Exception {
    Instant end = Instant.now().plusSeconds(3600);
    TransitedEncoding path = new TransitedEncoding();
    path.setTrType(TransitedEncodingType.DOMAIN_X500_COMPRESS);
    path.setContents(new byte[0]);
    EncTicketPart part = new EncTicketPart();
    part.setFlags(new TicketFlags());
    part.setKey(KEY);
    part.setCrealm(REALM);
    part.setCname(new PrincipalName(name));
    part.setTransited(path);
    part.setAuthTime(KerberosTime.now());
    part.setEndTime(new KerberosTime(end.toEpochMilli()));
    Ticket ticket = new Ticket();
    ticket.setRealm(REALM);
    ticket.setSname(new PrincipalName(SERVICE));
    ticket.setEncryptedEncPart(
        EncryptionHandler.encrypt(part.encode(), KEY, KeyUsage.KDC_REP_TICKET));
    return new KerberosTicket(
        ticket.encode(),
        new KerberosPrincipal(name + "@" + REALM),
        new KerberosPrincipal(SERVICE),
        KEY.getKeyData(),
        KEY.getKeyType().getValue(),
        null,
        Date.from(Instant.now()),
        null,
        Date.from(end),
        null,
        null);
  }
}
