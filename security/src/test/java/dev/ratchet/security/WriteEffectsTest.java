package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.schema.Definitions;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A delegate's write is judged by what it does, and its answer gives nothing hidden away. */
class WriteEffectsTest extends TwoServers {
  private static final String PIN = "( 1.3.6.1.4.1.99999.1 NAME 'doorPin' SUP userPassword )";

  private Caller cat;

  @BeforeEach
  void delegate() {
    server.save(role("all", "subtree-administrator", CAT));
    cat = server.signIn(CAT);
  }

  @Test
  void aRenameDoesNotJoinAnAdmittedGroup() {
    server.save(readRule("sn", "ratchetAttribute: sn|member: " + NURSES));
    String join = rename(NURSES, "member=" + CAT.replace(",", "\\,"), null);
    assertThat(server.code(cat, join.replace("deleteoldrdn: 1", "deleteoldrdn: 0"))).isEqualTo(50);
    assertThat(server.code(cat, rename(NURSES, "cn=carers", null))).isZero();
  }

  @Test
  void noSecretNamesAnEntryUnlessACopyBringsIt() throws Exception {
    server.save(modify("cn=schema", "add: attributeTypes|attributeTypes: " + PIN));
    String device = "dn: %s,o=h|objectClass: device|objectClass: extensibleObject|cn: door";
    server.save(device.formatted("cn=door"));
    for (String rdn : List.of("doorPin=1234", "cn=door+nisSecretKey=1234")) {
      assertThat(server.code(server.admin, device.formatted(rdn))).isEqualTo(64);
      assertThat(server.code(server.admin, rename("cn=door,o=h", rdn, null))).isEqualTo(64);
    }
    assertThat(reproduce(device.formatted("doorPin=1234"))).isZero();
    server.save(rename("doorPin=1234,o=h", "doorPin=1234", LAB));
    server.save(rename("doorPin=1234," + LAB, "cn=door", null));
  }

  @Test
  void anAdmittedGroupIsNotDeleted() {
    server.save(
        "dn: cn=all,o=h|objectClass: groupOfNames|member: " + NURSES + "|member: " + BOB,
        readRule("sn", "ratchetAttribute: sn|member: cn=all,o=h"));
    assertThat(server.code(cat, delete(NURSES))).isEqualTo(50);
    assertThat(server.code(cat, delete(BOB))).isZero();
  }

  @Test
  void aUnitThatHoldsAnAdministratorIsNotRenamed() {
    assertThat(server.code(cat, rename(ICU, "ou=ward", null))).isZero();
    server.save(role("boss", "administrator", NURSES));
    assertThat(server.code(cat, rename("ou=ward,o=h", "ou=icu", null))).isEqualTo(50);
  }

  @Test
  void nothingIsAddedBelowAHiddenEntryThatLeadsToAnOpenOne() {
    server.save(
        readRule("icu", "ratchetScope: " + ICU),
        readRule("bob", "ratchetAudience: signed-in|ratchetScope: " + BOB));
    assertThat(server.code(cat, person("uid=new," + ICU))).isEqualTo(32);
    assertThat(server.code(cat, person(ANN))).isEqualTo(32);
  }

  @Test
  void anOrphanIsNotMovedOutOfHiding() {
    server.save(
        unit("ou=ward," + ICU), readRule("sn", "ratchetAttribute: sn|ratchetScope: " + ICU));
    heal();
    server.save(delete("ou=ward," + ICU));
    other.save(person("uid=star,ou=ward," + ICU));
    heal();
    assertThat(server.code(cat, rename("uid=star,cn=LostAndFound,o=h", "uid=star", LAB)))
        .isEqualTo(50);
  }

  @Test
  void aMoveDoesNotShowTheMoverMore() {
    server.save(
        unit("ou=mine,o=h"),
        readRule("mine", "ratchetAttribute: name|ratchetScope: ou=mine,o=h|member: " + CAT));
    assertThat(server.code(cat, rename(ANN, "uid=ann", "ou=mine,o=h"))).isZero();
    server.save(readRule("sn", "ratchetAttribute: sn"));
    assertThat(server.code(cat, rename(BOB, "uid=bob", "ou=mine,o=h"))).isEqualTo(50);

    server.save(role("hashes", "password-reader", CAT, LAB));
    assertThat(server.code(cat, rename(BOB, "uid=bob", LAB))).isEqualTo(50);
  }

  @Test
  void aCopiedRenameWaitsForTheRuleToo() throws Exception {
    server.save(readRule("bob", "ratchetScope: " + BOB), delete(BOB), person(BOB));
    assertThat(reproduce(rename(ICU, "ou=ward", null))).isEqualTo(53);
  }

  @Test
  void aRenameGivesNoRoleToAMemberThatWasWrittenBeforeItsEntry() {
    server.save(
        "dn: cn=it,o=h|objectClass: groupOfNames|member: uid=late,ou=new,o=h",
        role("boss", "administrator", "cn=it,o=h"),
        unit("ou=new,o=h"),
        person("uid=late,ou=new,o=h"));
    assertThat(server.code(cat, rename("ou=new,o=h", "ou=newer", null))).isEqualTo(50);
    server.save(rename("ou=new,o=h", "ou=newer", null));
    assertThat(server.security.isAdministrator(server.signIn("uid=late,ou=newer,o=h"))).isFalse();
  }

  @Test
  void aTakenNumberDoesNotNameItsHiddenHolder() {
    String account =
        "dn: %s|objectClass: account|objectClass: posixAccount|cn: x|uidNumber: 5001|gidNumber: 1|homeDirectory: /x";
    server.save(account.formatted("uid=star," + ICU), readRule("icu", "ratchetScope: " + ICU));
    WriteResult result =
        server.start(cat, account.formatted("uid=new," + LAB), WriteOptions.NONE).join();
    assertThat(result.code().intValue()).isEqualTo(19);
    assertThat(result.message()).contains("5001").doesNotContain("star");
  }

  @Test
  void aDelegateGivesNobodyAMilderPolicy() {
    String join = modify(NURSES, "add: member|member: " + BOB);
    server.save(
        "dn: cn=ward,cn=config|objectClass: ratchetPolicy|pwdMaxFailure: 0|member: " + NURSES);
    assertThat(server.code(cat, join)).isEqualTo(50);
    server.save(modify("cn=ward,cn=config", "replace: pwdMaxFailure|pwdMaxFailure: 3"));
    assertThat(server.code(cat, join)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"help-desk", "subtree-administrator"})
  void aDelegateTakesOverNoAccountThatReadsMore(String role) {
    String reset = modify(ANN, "replace: userPassword|userPassword: taken");
    server.save(
        modify("cn=all,cn=config", "replace: ratchetRole|ratchetRole: " + role),
        readRule("phones", "ratchetAttribute: homePhone|member: " + NURSES),
        readRule("titles", "ratchetAttribute: title|ratchetAudience: signed-in|member: " + BOB));
    assertThat(server.code(cat, reset)).isEqualTo(50);
    assertThat(server.code(cat, modify(ANN, "add: userPassword|userPassword: x"))).isEqualTo(50);
    assertThat(server.code(cat, modify(ANN, "replace: pwdAccountLockedTime"))).isZero();
    assertThat(server.code(cat, modify(BOB, "replace: userPassword|userPassword: x"))).isZero();
    assertThat(server.code(server.signIn(ANN), reset)).isZero();

    server.save(modify("cn=phones,cn=config", "add: member|member: " + CAT));
    assertThat(server.code(cat, reset)).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "ratchetAttribute: homePhone; ratchetAttribute: homePhone; 0",
        "ratchetAttribute: homePhone; ratchetAttribute: homePhone|ratchetAttribute: title; 0",
        "ratchetAttribute: homePhone; ratchetAttribute: homePhone|ratchetAudience: signed-in; 0",
        "ratchetAttribute: homePhone|ratchetAttribute: title; ratchetAttribute: homePhone; 50",
        "ratchetAttribute: cn; ratchetAttribute: name; 50",
        "ratchetScope: LAB; ratchetScope: LAB; 0",
        "ratchetScope: LAB; ratchetScope: LAB|ratchetAttribute: cn; 50",
        "ratchetScope: LAB; ratchetScope: LAB|ratchetAudience: signed-in; 50",
        "ratchetAttribute: cn|ratchetScope: LAB; ratchetAttribute: cn; 50",
        "ratchetAttribute: cn; ratchetAttribute: cn|ratchetScope: LAB; 50"
      })
  void anotherRuleMayShowTheDelegateTheSame(String theirs, String own, int code) {
    server.save(
        modify("cn=all,cn=config", "replace: ratchetRole|ratchetRole: help-desk"),
        readRule("theirs", theirs.replace("LAB", LAB) + "|member: " + ANN),
        readRule("own", own.replace("LAB", LAB) + "|member: " + CAT));
    assertThat(server.code(cat, modify(ANN, "replace: userPassword|userPassword: taken")))
        .isEqualTo(code);
  }

  @Test
  void aDelegateMakesNoRule() {
    assertThat(server.code(cat, "dn: cn=r,o=h|objectClass: ratchetReadRule|ratchetAttribute: cn"))
        .isEqualTo(19);
  }

  @Test
  void aWriteDoesNotCompareASecret() throws Exception {
    definePin();
    server.save(modify(ANN, "replace: userPassword|userPassword: " + unsalted("4711")));
    for (String guess : List.of("4710", "4711")) {
      assertThat(
              Stream.of(
                      modify(BOB, "delete: doorPin|doorPin: " + guess + "|-|delete: sn"),
                      modify(BOB, "add: doorPin|doorPin: " + guess + "|-|delete: sn"),
                      rename(BOB, "doorPin=" + guess, null),
                      modify(ANN, "delete: userPassword|userPassword: " + unsalted(guess)),
                      modify(ANN, "add: userPassword|userPassword: " + unsalted(guess)))
                  .map(ldif -> server.code(cat, ldif)))
          .containsOnly(50);
    }
    assertThat(server.code(cat, modify(BOB, "replace: doorPin|doorPin: 1"))).isZero();
  }

  @Test
  void aSecretStaysHiddenWithoutItsDefinition() {
    definePin();
    server.save(modify("cn=schema", "delete: attributeTypes|attributeTypes: " + PIN));
    assertThat(reads(cat, BOB, "doorPin")).isFalse();
    assertThat(reads(server.admin, BOB, "doorPin")).isTrue();
  }

  @Test
  void aDeeperRuleOnASupertypeBeatsAWiderOneOnTheType() {
    server.save(
        readRule("book", "ratchetAttribute: cn|ratchetAudience: anonymous"),
        readRule("icu", "ratchetAttribute: name|ratchetScope: " + ICU));
    assertThat(reads(Caller.ANONYMOUS, CAT, "cn")).isTrue();
    assertThat(reads(Caller.ANONYMOUS, BOB, "cn")).isFalse();
    assertThat(reads(cat, BOB, "cn")).isFalse();
  }

  @Test
  void anAttributeThatAReadRuleHidesKeepsItsNames() {
    server.save(named("'salary'"), readRule("salaries", "ratchetAttribute: salary"));
    assertThat(server.code(named("'pay'"))).isEqualTo(53);
    server.save(named("( 'pay' 'salary' )"));
    assertThat(server.code(named("'pay'"))).isEqualTo(53);
    assertThat(server.code(named("'salary'"))).isEqualTo(53);
    assertThat(server.code(modify("cn=schema", "delete: attributeTypes"))).isEqualTo(53);
    assertThat(reads(cat, BOB, "pay")).isFalse();
    server.save(
        modify("cn=salaries,cn=config", "replace: ratchetAttribute|ratchetAttribute: homePhone"),
        named("'pay'"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"salary", "1.3.6.1.4.1.32473.1"})
  void anImportedAttributeStaysHiddenWhenItsDefinitionIsDeleted(String inRule) {
    server.save(
        named("'salary'"),
        modify(
            "cn=schema",
            "add: attributeTypes|attributeTypes: " + Definitions.standInType("salary")),
        readRule("salaries", "ratchetAttribute: " + inRule),
        modify("cn=schema", "delete: attributeTypes|attributeTypes: 1.3.6.1.4.1.32473.1"));
    assertThat(server.directory.schema().type("salary").standIn()).isTrue();
    assertThat(reads(cat, BOB, "salary")).isFalse();
  }

  @Test
  void aRuleHidesAnAttributeThatAnotherSiteHasRenamedAndDoesNotOpenIt() {
    server.save(named("'salary'"));
    heal();
    other.save(named("'pay'"));
    server.save(
        readRule("salaries", "ratchetAttribute: salary|ratchetAudience: self"),
        readRule(
            "open", "ratchetAttribute: salary|ratchetAudience: anonymous|ratchetScope: " + LAB));
    heal();
    assertThat(reads(cat, BOB, "pay")).isFalse();
    assertThat(reads(server.signIn(BOB), BOB, "pay")).isTrue();
    assertThat(reads(Caller.ANONYMOUS, CAT, "pay")).isFalse();
  }

  @Test
  void aSecretIsOneUnderAnyOfItsNames() {
    server.save(named("( 'ntHash' 'sambaNTPassword' )"));
    assertThat(reads(cat, BOB, "ntHash")).isFalse();
  }

  private static String named(String names) {
    return modify(
        "cn=schema",
        "replace: attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME "
            + names
            + " SUP name )");
  }

  private void definePin() {
    server.save(
        modify("cn=schema", "add: attributeTypes|attributeTypes: " + PIN),
        modify(BOB, "add: objectClass|objectClass: extensibleObject|-|add: doorPin|doorPin: 4711"));
  }

  private static String unsalted(String password) throws Exception {
    byte[] digest = MessageDigest.getInstance("SHA-256").digest(password.getBytes(UTF_8));
    return "{SHA256}" + Base64.getEncoder().encodeToString(digest);
  }
}
