package dev.ratchet.system.clients;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.sdk.LDAPConnection;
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

      dn: cn=barred,%1$s
      objectClass: person
      sn: barred
      userPassword: a-password
      nsAccountLock: TRUE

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
      """
          .formatted(BASE);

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
  void slapaddTakesThem() throws Exception {
    Path file = folder.resolve("out.ldif");
    cluster.ratchet("export", "--no-config", "--out", file, "--server", "s0").ok();
    Files.writeString(file, Files.readString(file).replaceAll("(?m)^objectSid:.*\n", ""));
    try (Slapd slapd = new Slapd(folder, file, POLICY)) {
      check(slapd);
      assertThat(slapd.export()).containsOnlyOnce("\nmember:\n");
    }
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
                  "cn=barred sn: barred",
                  "cn=solo cn: solo",
                  "cn=pair member: cn=odd",
                  "cn=policy pwdLockout: TRUE",
                  "cn=LostAndFoundAlike objectClass: organizationalRole"));
      assertThatThrownBy(() -> copy.bind("cn=barred," + BASE, "a-password"))
          .hasMessageContaining("invalid credentials");
    }
    assertThat(slapd.export()).contains("pwdAccountLockedTime: 000001010000Z");
  }
}
