package dev.ratchet.system.clients;

import static com.unboundid.ldap.sdk.ModificationType.REPLACE;
import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import dev.ratchet.system.Cluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What only Ratchet takes reaches OpenLDAP in forms that it takes, by the feed and by an export.
 */
class OpenLdapFormsTest {
  private static final String POLICY =
      "overlay ppolicy\nppolicy_default \"cn=policy," + BASE + "\"\n";
  private static final String ODD_ENTRIES =
      """
      dn: cn=odd,%1$s
      objectClass: person
      objectClass: extensibleObject
      sn: odd
      gecos: José
      postalAddress: 1\\2 Elm Street$Fernwood
      nisNetgroupTriple: (host, ann, )
      nisNetgroupTriple: nonsense
      bootParameter: nonsense
      preferredDeliveryMethod: pigeon
      facsimileTelephoneNumber: 123$
      userCertificate: nonsense
      userPKCS12;binary: x
      photo: x
      seeAlso: unknown=x

      dn: cn=two cases,%1$s
      objectClass: person
      sn: Ha\u01F0i
      sn: HAJ\u030CI
      description: I\u0307
      description: i\u0307
      description: \u0390
      description: \u03AA\u0301
      seeAlso: cn=\u01F0,%1$s
      seeAlso: cn=J\u030C,%1$s

      dn: cn=barred,%1$s
      objectClass: person
      sn: barred
      userPassword: a-password
      nsAccountLock: TRUE

      dn: cn=for ever,%1$s
      objectClass: person
      sn: for ever
      userPassword: {SHA}DqdFiUKrZeCjQM9P0oygDZPElPM=
      pwdStartTime: 16010101000000Z
      pwdEndTime: 99991231235959Z

      dn: cn=not yet,%1$s
      objectClass: person
      sn: not yet
      userPassword: {SHA}DqdFiUKrZeCjQM9P0oygDZPElPM=
      pwdStartTime: 99991231235959Z

      dn: cn=gone,%1$s
      objectClass: person
      sn: gone

      dn: cn=solo,%1$s
      objectClass: groupOfNames
      member: cn=gone,%1$s

      dn: cn=pair,%1$s
      objectClass: groupOfNames
      member: cn=odd,%1$s

      dn: cn=policy,%1$s
      objectClass: device
      objectClass: pwdPolicy
      pwdAttribute: userPassword
      pwdLockout: TRUE

      dn: cn=LostAndFoundAlike,%1$s
      objectClass: ratchetContainer

      dn: ou=%2$s,%1$s
      objectClass: organizationalUnit

      dn: cn=a+cn=b,ou=%2$s,%1$s
      objectClass: person
      sn: twice
      seeAlso: objectSid=S-1,%1$s
      seeAlso: gecos=Zoë,%1$s

      dn: cn=%3$s,%1$s
      objectClass: person
      sn: grows
      description: %4$s
      description: %5$s

      dn: cn=below,cn=%3$s,%1$s
      objectClass: subentry

      dn: cn=oddly named,%1$s
      objectClass: groupOfNames
      member: cn=a+cn=b,ou=%2$s,%1$s
      """
          .formatted(BASE, "ж".repeat(130), "\uFDFA".repeat(20), "㉑".repeat(17), "21".repeat(17));

  @AutoClose static Cluster cluster;
  @TempDir Path folder;

  @BeforeAll
  static void start() throws Exception {
    cluster = Cluster.up();
    cluster.modify("s0", ODD_ENTRIES).ok();
    cluster.ldap("ldapdelete", "s0", "", "cn=gone," + BASE).ok();
  }

  @Test
  void aConsumerTakesThem() throws Exception {
    String settings = Slapd.syncrepl(cluster, "s0", "refreshAndPersist") + POLICY;
    try (Slapd slapd = new Slapd(folder, null, settings)) {
      check(slapd);
      checkRenames(slapd);
      for (String name : List.of("description", "telephoneNumber", "seeAlso")) {
        String value = name.equals("seeAlso") ? "cn=odd," + BASE : "123";
        String edit = "changetype: modify\nadd: %1$s\n%1$s: %2$s\n".formatted(name, value);
        cluster.modify("s0", "dn: cn=barred," + BASE + "\n" + edit).ok();
        try (LDAPConnection copy = slapd.connect()) {
          eventually(
              () -> assertThat(copy.getEntry("cn=barred," + BASE).hasAttribute(name)).isTrue());
          assertThat(copy.getEntry("cn=barred," + BASE).hasAttribute("userPassword")).isFalse();
          assertThatThrownBy(() -> copy.bind("cn=barred," + BASE, "a-password"))
              .hasMessageContaining("invalid credentials");
        }
      }
    }
  }

  @Test
  void aLockoutOutlastsEditsOnAConsumer() throws Exception {
    String dn = "cn=guessed," + BASE;
    String hash = "{SHA}DqdFiUKrZeCjQM9P0oygDZPElPM=";
    String settings = Slapd.syncrepl(cluster, "s0", "refreshAndPersist") + POLICY;
    try (LDAPConnection admin = cluster.connect("s0");
        LDAPConnection guesser = cluster.connect("s0");
        Slapd slapd = new Slapd(folder, null, settings);
        LDAPConnection copy = slapd.connect();
        LDAPConnection owner = slapd.connect()) {
      admin.add("dn: " + dn, "objectClass: person", "sn: guessed", "userPassword: " + hash);
      eventually(() -> assertThatNoException().isThrownBy(() -> owner.bind(dn, "a-password")));
      for (int i = 0; i < 20; i++) {
        String guess = "wrong-" + i;
        assertThatThrownBy(() -> guesser.bind(dn, guess)).isInstanceOf(LDAPException.class);
      }
      editWhileLocked(admin, copy, owner, dn, "description", "pwdAccountTmpLockoutEnd");
      // This policy has no duration, so that would bar the account for ever.
      assertThat(copy.getEntry(dn, "+").hasAttribute("pwdAccountLockedTime")).isFalse();

      // As an import has a running lockout, and an expired password.
      admin.modify(dn, new Modification(REPLACE, "pwdAccountLockedTime", "20990101000000Z"));
      editWhileLocked(admin, copy, owner, dn, "description", "pwdAccountTmpLockoutEnd: 2099");
      admin.modify(dn, new Modification(REPLACE, "pwdAccountLockedTime", "99991231235959Z"));
      editWhileLocked(admin, copy, owner, dn, "telephoneNumber", "pwdAccountLockedTime");
      editWhileLocked(admin, copy, owner, dn, "sn;lang-de", "pwdAccountLockedTime");

      admin.modify(dn, new Modification(REPLACE, "pwdAccountLockedTime"));
      eventually(() -> assertThatNoException().isThrownBy(() -> owner.bind(dn, "a-password")));
    }
  }

  private static void editWhileLocked(
      LDAPConnection admin,
      LDAPConnection copy,
      LDAPConnection owner,
      String dn,
      String edited,
      String lock)
      throws LDAPException {
    String value = Long.toString(System.nanoTime());
    admin.modify(dn, new Modification(REPLACE, edited, value));
    eventually(() ->
        assertThat(copy.getEntry(dn, "*", "+").toLDIFString())
            .contains(value, lock)
            .matches(
                text -> text.contains("userPassword") == lock.contains("TmpLockoutEnd"),
                "has its password only if the lockout will end"));
    assertThatThrownBy(() -> owner.bind(dn, "a-password"))
        .hasMessageContaining("invalid credentials");
  }

  @Test
  void slapaddTakesThem() throws Exception {
    Path file = folder.resolve("out.ldif");
    cluster.ratchet("export", "--no-config", "--out", file, "--server", "s0").ok();
    Files.writeString(file, Files.readString(file).replaceAll("(?m)^objectSid:.*\n", ""));
    try (Slapd slapd = new Slapd(folder, file, POLICY)) {
      check(slapd);
      assertThat(slapd.export()).containsOnlyOnce("\nmember:\n");
    }
  }

  private static void checkRenames(Slapd slapd) throws Exception {
    String rename = "dn: %s,%s\nchangetype: modrdn\nnewrdn: %s\ndeleteoldrdn: 1\n";
    String odd = "ou=" + "ж".repeat(130);
    try (LDAPConnection copy = slapd.connect()) {
      cluster.modify("s0", rename.formatted(odd, BASE, "ou=short")).ok();
      eventually(() -> assertThat(oddMember(copy)).endsWith(",ou=short," + BASE));
      cluster.modify("s0", rename.formatted("ou=short", BASE, odd)).ok();
      eventually(() -> assertThat(oddMember(copy)).contains(",cn=renamed-"));
    }
  }

  private static String oddMember(LDAPConnection copy) throws LDAPException {
    Entry group = copy.getEntry("cn=oddly named," + BASE);
    assertThat(group).isNotNull();
    Entry member = copy.getEntry(group.getAttributeValue("member"));
    assertThat(member).isNotNull();
    assertThat(member.getAttributeValues("seeAlso")).hasSize(2);
    return member.getDN();
  }

  private static void check(Slapd slapd) throws Exception {
    try (LDAPConnection copy = slapd.connect()) {
      eventually(() ->
          assertThat(Slapd.content(copy))
              .map(line -> line.replace("," + BASE, ""))
              .contains(
                  "cn=odd gecos: Jose",
                  "cn=odd postalAddress: 1\\5C2 Elm Street$Fernwood",
                  "cn=odd nisNetgroupTriple: (host,ann,)",
                  "cn=odd facsimileTelephoneNumber: 123",
                  "cn=two cases cn: two cases",
                  "cn=barred sn: barred",
                  "cn=for ever sn: for ever",
                  "cn=not yet sn: not yet",
                  "cn=solo cn: solo",
                  "cn=pair member: cn=odd",
                  "cn=policy pwdLockout: TRUE",
                  "cn=LostAndFoundAlike objectClass: organizationalRole"));
      eventually(
          () -> assertThat(Slapd.content(copy)).anyMatch(line -> line.endsWith("cn: below")));
      eventually(() -> assertThat(oddMember(copy)).startsWith("cn=renamed-"));
      assertThatThrownBy(() -> copy.bind("cn=barred," + BASE, "a-password"))
          .hasMessageContaining("invalid credentials");
      assertThatThrownBy(() -> copy.bind("cn=not yet," + BASE, "a-password"))
          .hasMessageContaining("invalid credentials");
      copy.bind("cn=for ever," + BASE, "a-password");
    }
    assertThat(slapd.export()).contains("pwdAccountLockedTime: 000001010000Z");
  }
}
