package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.PEOPLE;
import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ChangeType;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import dev.ratchet.schema.Dn;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A record says what a search would say, which is not always what is stored. */
class ChangeLogValuesTest {
  private static final String FLAGS = "userAccountControl";
  private static final String WARD = "ou=ward," + BASE;
  private static final String ANN = "cn=Ann," + WARD;

  @TempDir Path home;
  @AutoClose LoggedClinic logged;
  @AutoClose LDAPConnection admin;
  private LogConsumer consumer;

  @BeforeEach
  void start() throws Exception {
    logged = new LoggedClinic(home);
    admin = logged.clinic.admin();
    admin.add("dn: " + WARD, "objectClass: organizationalUnit");
    consumer = new LogConsumer(admin);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void eachRecordHasTheFlagsOfItsTime(int eventsACut) throws Exception {
    logged.eventsACut = eventsACut;
    admin.add("dn: " + ANN, "objectClass: inetOrgPerson", "sn: x", FLAGS + ": 514");
    replace(ANN, FLAGS, "512");
    replace(ANN, FLAGS, "66050");
    replace(ANN, "nsAccountLock");
    replace(ANN, "nsAccountLock", "TRUE");

    assertThat(
            consumer.assertFollows().stream()
                .map(record -> record.getAttributeValue("changes"))
                .filter(changes -> changes.contains("nsAccountLock"))
                .flatMap(String::lines)
                .filter(line -> line.startsWith(FLAGS))
                .map(line -> line.substring(FLAGS.length() + 2)))
        .containsExactly("514", "512", "66050", "66048", "66050");
  }

  /** With 0, each write is numbered before the next is made. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1000})
  void viewsFollowWhatTheyRestOn(int eventsACut) throws Throwable {
    logged.eventsACut = Math.max(1, eventsACut);
    String group = "cn=day," + WARD;
    for (Executable write :
        List.<Executable>of(
            () ->
                admin.add(
                    "dn: " + ANN,
                    "objectClass: inetOrgPerson",
                    "objectClass: user",
                    "sn: x",
                    "uid: ann"),
            () -> replace(ANN, FLAGS, "512"),
            () -> replace(ANN, "accountExpires", "140000000000000000"),
            () -> replace(ANN, "pwdEndTime", "20991231180000Z"),
            () -> replace(ANN, "pwdLastSet", "0"),
            () -> replace(ANN, "userPassword", "hush4711"),
            () -> replace(ANN, "pwdAccountLockedTime", "000001010000Z"),
            () -> replace(ANN, "uid", "anna"),
            () -> replace(ANN, "sAMAccountName", "a"),
            () -> replace(ANN, "objectClass", "inetOrgPerson"),
            () -> replace(ANN, "objectClass", "inetOrgPerson", "user"),
            () -> admin.add("dn: " + group, "objectClass: group", "groupType: 2"),
            () -> replace(group, "groupType", "-2147483646"),
            () -> admin.modifyDN(group, "cn=night", true),
            () -> admin.modifyDN(WARD, "ou=icu", true),
            () -> replace("cn=night,ou=icu," + BASE, "groupType"))) {
      write.execute();
      if (eventsACut == 0) {
        consumer.assertFollows();
      }
    }
    consumer.assertFollows();
  }

  @Test
  void aStoredNameFollowsARename() throws Exception {
    admin.add("dn: " + ANN, "objectClass: user", "name: Ann");
    consumer.assertFollows();
    admin.modifyDN(ANN, "cn=Bea", false);
    assertThat(consumer.assertFollows().getFirst().deleteOldRDN()).isFalse();
    admin.modifyDN("cn=Bea," + WARD, "cn=Cy", true);
    assertThat(consumer.assertFollows().getFirst().deleteOldRDN()).isTrue();
  }

  @Test
  void aCertificateAlwaysHasTheBinaryOption() throws Exception {
    replace(user(2), "userCertificate", "one", "two");
    consumer.assertFollows();
    admin.modify(user(2), new Modification(ModificationType.DELETE, "userCertificate", "one"));
    consumer.assertFollows();
  }

  @Test
  void aNameThatEndsIsSpeltAsJndiDoesAndOneThatGoesOnAsASearchDoes() throws Exception {
    String unit = "ou=a\\+b," + PEOPLE;
    admin.add("dn: " + unit, "objectClass: organizationalUnit");
    admin.add("dn: cn=Lee\\, Ann," + unit, "objectClass: person", "sn: x");
    admin.modifyDN("cn=Lee\\, Ann," + unit, "cn=Fox\\, Ann", true);
    assertThat(consumer.assertFollows().getLast().getTargetDN()).isEqualTo("cn=Lee\\, Ann," + unit);
    admin.delete("cn=Fox\\, Ann," + unit);
    assertThat(consumer.assertFollows().getLast().getTargetDN()).isEqualTo("cn=Fox\\, Ann," + unit);
  }

  @Test
  void aRecordWithNothingToShowIsStillLdif() throws Exception {
    replace(user(2), "userPassword", "hush4711");
    replace(user(2), "sambaNTPassword", "0123456789ABCDEF0123456789ABCDEF");
    assertThat(consumer.assertFollows()).allMatch(record -> record.toLDIFChangeRecord() != null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "seeAlso"})
  void aNameThatOnlyTheFullReadSawIsTakenOut(String attribute) throws Exception {
    admin.add("dn: " + ANN, "objectClass: person", "sn: x");
    admin.add(
        "dn: cn=day," + BASE,
        "objectClass: groupOfNames",
        "member: " + user(2),
        attribute + ": " + ANN);
    consumer.assertFollows();
    admin.modifyDN(ANN, "cn=Bea", true);
    admin.modifyDN(WARD, "ou=icu", true);
    consumer.readAll();
    admin.modifyDN("cn=Bea,ou=icu," + BASE, "cn=Cy", true);
    admin.modify(
        "cn=day," + BASE,
        new Modification(ModificationType.DELETE, attribute, "cn=Cy,ou=icu," + BASE));
    consumer.assertFollows();
  }

  @Test
  void aSettledRenameCostsNoFurtherRecord() throws Exception {
    admin.modifyDN(user(2), "uid=two", true);
    consumer.assertFollows();
    consumer.assertFollows();
    admin.add("dn: cn=day," + BASE, "objectClass: groupOfNames", "member: " + user(3));
    consumer.assertFollows();
    admin.modify(
        "cn=day," + BASE, new Modification(ModificationType.ADD, "member", "uid=two," + PEOPLE));
    assertThat(consumer.assertFollows()).hasSize(1);
  }

  @Test
  void aValueFollowsAnEntryOfTheConfiguration() throws Exception {
    String rule = "cn=sync,cn=config";
    admin.add("dn: " + rule, "objectClass: ratchetAccessRule", "ratchetRole: reader");
    admin.add(
        "dn: cn=day," + BASE,
        "objectClass: groupOfNames",
        "member: " + user(2),
        "member: " + rule,
        "seeAlso: " + rule);
    consumer.assertFollows();
    admin.modifyDN(rule, "cn=pull", true);
    consumer.assertFollows();
    admin.delete("cn=pull,cn=config");
    consumer.assertFollows();
  }

  /** The last leaves 32 KiB of the entry's room. */
  @ParameterizedTest
  @CsvSource({"1, 9216", "4, 4088"})
  void aLargeUndeleteStopsNobody(int photos, int kibibytes) throws Exception {
    admin.add("dn: " + ANN, "objectClass: inetOrgPerson", "sn: x");
    Random random = new Random(1);
    byte[][] values = new byte[photos][kibibytes << 10];
    Stream.of(values).forEach(random::nextBytes);
    admin.modify(ANN, new Modification(ModificationType.REPLACE, "jpegPhoto", values));
    long id = logged.clinic.directory.get(Dn.of(ANN)).id();
    admin.delete(ANN);
    consumer = new LogConsumer(admin);
    logged.undelete(ANN, id);
    assertThat(consumer.assertFollows().getFirst().getChangeType()).isEqualTo(ChangeType.ADD);
  }

  private void replace(String dn, String attribute, String... values) throws LDAPException {
    admin.modify(dn, new Modification(ModificationType.REPLACE, attribute, values));
  }
}
