package dev.ratchet.system;

import static dev.ratchet.system.Cluster.BASE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Recovering values that could not simply be written as the backup has them. */
class RecoverValuesTest {
  private static final String BO = "uid=bo," + BASE;
  private static final String WARD = "attributeTypes: ( 1.3.6.1.4.1.32473.2 NAME 'ward' SUP name )";
  private static final String ENTRY =
      "dn: " + BO + "\nobjectClass: account\nobjectClass: extensibleObject\n";
  private static final String NIGHT = "cn=night," + BASE;
  private static final String GROUP = "dn: " + NIGHT + "\nobjectClass: groupOfNames\n";

  @TempDir private Path scratch;
  @AutoClose private Cluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = Cluster.up("--servers", 2);
  }

  @Test
  void valuesOutlastTheirDefinitionWhichComesBackWithTheSchema() throws IOException {
    change("cn=schema", "add: attributeTypes\n" + WARD);
    cluster.modify("s0", ENTRY + "ward: w1\n").ok();
    Path backup = scratch.resolve("backup");
    cluster.ratchet("backup", backup).ok();
    change("cn=schema", "delete: attributeTypes\n" + WARD);

    cluster.ratchet("recover", backup, BO).failsWith("left out the attribute ward");
    cluster.ratchet("recover", backup, "cn=schema").ok();
    assertThat(cluster.ldap("ldapsearch", "s0", "", "-b", BO, "(ward=W1)").ok())
        .contains("ward: w1");
    cluster.ratchet("recover", backup, BO).ok();
  }

  @Test
  void aValueInTheOtherEncodingIsPutBackByOneWrite() throws IOException {
    cluster.modify("s0", ENTRY + "userCertificate;binary:: MAMCAQE=\n").ok();
    Path backup = scratch.resolve("backup");
    cluster.ratchet("backup", backup).ok();
    change(BO, "delete: userCertificate;binary");
    change(BO, "add: userCertificate\nuserCertificate:: MAMCAQI=");

    assertThat(cluster.ratchet("recover", backup, BO).ok()).containsOnlyOnce(BO + ": set");
    assertThat(cluster.ldap("ldapsearch", "s0", "", "-b", BO).ok()).contains(":: MAMCAQE=");
  }

  @Test
  void aValueThatWaitedForItsEntryStaysWithTheFirstToTakeTheName() throws IOException {
    String values =
        "member: uid=bo,%1$s\nmember: uid=later,ou=icu,%1$s\nowner: uid=bo,%1$s\n".formatted(BASE);
    cluster.modify("s0", "dn: ou=icu," + BASE + "\nobjectClass: organizationalUnit\n").ok();
    cluster.modify("s0", GROUP + values).ok();
    Path backup = scratch.resolve("backup");
    cluster.ratchet("backup", backup).ok();
    cluster.modify("s0", ENTRY).ok();
    rename(BO, "uid=married");
    rename("ou=icu," + BASE, "ou=ward");

    cluster.ratchet("recover", backup, NIGHT).ok();
    assertThat(cluster.ldap("ldapsearch", "s0", "", "-b", NIGHT).ok())
        .contains("member: uid=married,", "member: uid=later,ou=ward,", "owner: uid=married,")
        .doesNotContain("uid=bo", "ou=icu");
  }

  @Test
  void aGroupThatWasEmptyInTheBackupIsAddedAgain() throws IOException {
    String unit = "dn: ou=icu," + BASE + "\nobjectClass: organizationalUnit\n";
    String group = "cn=night,ou=icu," + BASE;
    cluster.modify("s0", unit + "\n" + ENTRY).ok();
    cluster.modify("s0", GROUP.replace(NIGHT, group) + "member: " + BO + "\n").ok();
    cluster.ldap("ldapdelete", "s0", "", BO).ok();
    Path backup = scratch.resolve("backup");
    cluster.ratchet("backup", backup).ok();
    cluster.ldap("ldapdelete", "s0", "", group, "ou=icu," + BASE).ok();
    cluster.modify("s0", unit).ok();

    assertThat(cluster.ratchet("recover", backup, group).ok()).contains("added again");
    assertThat(cluster.ldap("ldapsearch", "s0", "", "-b", group).ok()).contains("cn: night");
  }

  private void rename(String dn, String rdn) throws IOException {
    cluster.ldap("ldapmodrdn", "s0", "", "-r", dn, rdn).ok();
  }

  private void change(String dn, String modification) throws IOException {
    cluster.modify("s0", "dn: " + dn + "\nchangetype: modify\n" + modification + "\n").ok();
  }
}
