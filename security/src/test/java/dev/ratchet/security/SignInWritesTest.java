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
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.schema.Dn;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Cat is the delegate. */
class SignInWritesTest extends TwoServers {
  private static final String CODES =
      "dn: cn=codes,cn=config|objectClass: ratchetPolicy|ratchetNeedsCode: TRUE|member: " + NURSES;

  @Test
  void aTokenThatIsKnownByNameIsNeitherMovedAwayNorReplaced() {
    String unit = "ou=tokens,o=h";
    String token = "cn=fob," + unit;
    String values = "|objectClass: device|objectClass: extensibleObject|oathSecret: x";
    server.save(
        modify(
            "cn=schema",
            "add: attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME 'oathTOTPToken' SUP name )"),
        unit(unit),
        "dn: " + token + values,
        unit("ou=mine,o=h"),
        "dn: cn=fob,ou=mine,o=h" + values,
        modify(ANN, "add: objectClass|objectClass: extensibleObject"),
        set(ANN, "oathTOTPToken", token),
        role("all", "subtree-administrator", CAT));
    assertThat(asCat(set(token, "oathSecret", "y"))).containsOnly(0);

    server.save(readRule("phones", "ratchetAttribute: homePhone|member: " + ANN));
    assertThat(
            asCat(
                set(token, "oathSecret", "z"),
                set(ANN, "oathTOTPToken", ""),
                rename(unit, "ou=old", null),
                delete(token)))
        .containsOnly(50);
    server.save(delete(token));
    assertThat(asCat(rename("cn=fob,ou=mine,o=h", "cn=fob", unit), "dn: " + token + values))
        .containsOnly(50);
    server.save(delete(unit));
    assertThat(
            asCat(rename("ou=mine,o=h", "ou=tokens", null), rename("ou=mine,o=h", "ou=ours", null)))
        .containsExactly(50, 0);
  }

  @Test
  void aNameThatACertificateGoesByIsForThoseWhoMayResetItsAccount() throws Exception {
    server.save(
        role("mail", "editor", CAT) + "|ratchetAttribute: mail",
        role("boss", "administrator", BOB),
        set(BOB, "mail", "bob@h"));
    assertThat(asCat(set(ANN, "mail", "a@h"))).containsOnly(0);
    assertThat(
            reproduce(
                "dn: cn=cards,cn=config|objectClass: ratchetCertificateRule|ratchetAuthority: x|ratchetCertificateField: mail"))
        .isZero();
    assertThat(asCat(set(ANN, "mail", "b@h"), set(ANN, "mail", ""))).containsOnly(50);
    assertThat(asCat(set(ANN, "mail", "a@h"))).containsOnly(0);

    server.save(role("all", "subtree-administrator", CAT));
    assertThat(
            asCat(
                set(ANN, "mail", "b@h"),
                set(ANN, "mail", "bob@h"),
                person("uid=dee,o=h") + "|mail: bob@h",
                rename(ANN, "mail=bob@h", null)))
        .containsExactly(0, 50, 50, 50);
  }

  @Test
  void anUndeleteTakesNoGuardedAccountsName() throws Exception {
    var undelete = new ParsedWrite.Undelete(Dn.of(ANN), server.entry(ANN).id());
    server.save(
        set(ANN, "mail", "bob@h"),
        delete(ANN),
        set(BOB, "mail", "bob@h"),
        role("boss", "administrator", BOB),
        role("desk", "help-desk", CAT));
    assertThat(
            reproduce(
                "dn: cn=cards,cn=config|objectClass: ratchetCertificateRule|ratchetAuthority: x|ratchetCertificateField: mail"))
        .isZero();
    IntSupplier byCat =
        () ->
            server
                .security
                .write(server.signIn(CAT), undelete, WriteOptions.NONE)
                .join()
                .code()
                .intValue();
    assertThat(byCat.getAsInt()).isEqualTo(50);
    server.save(set(BOB, "mail", "robert@h"));
    assertThat(byCat.getAsInt()).isZero();
  }

  @Test
  void onlyAnAccountThatOneMayResetJoinsOrLeavesAPolicysGroup() {
    String dee = "uid=dee,o=h";
    String team = "cn=team,o=h";
    server.save(
        CODES,
        person(dee),
        "dn: " + team + "|objectClass: groupOfNames|member: " + BOB,
        modify(NURSES, "add: member|member: cn=gone,ou=gone,o=h|member: cn=left,o=h"),
        unit("ou=mine,o=h"),
        "dn: cn=gone,ou=mine,o=h|objectClass: groupOfNames|member: " + BOB,
        role("boss", "administrator", ANN) + "|member: " + BOB,
        role("groups", "editor", CAT) + "|ratchetAttribute: member");
    assertThat(asCat(modify(NURSES, "add: member|member: " + dee))).containsOnly(50);

    server.save(role("all", "subtree-administrator", CAT));
    assertThat(
            asCat(
                modify(NURSES, "delete: member|member: " + ANN),
                modify(NURSES, "add: member|member: " + BOB),
                modify(NURSES, "add: member|member: " + team),
                modify(NURSES, "add: ratchetMemberEnd|ratchetMemberEnd: 20991231000000Z " + ANN),
                set(NURSES, "member", dee),
                delete(NURSES),
                "dn: cn=left,o=h|objectClass: groupOfNames|member: " + BOB,
                rename(team, "cn=left", null),
                rename("ou=mine,o=h", "ou=gone", null)))
        .containsOnly(50);
    assertThat(
            asCat(
                set(NURSES, "member", dee) + "|member: " + ANN,
                modify(NURSES, "delete: member|member: " + dee),
                rename(NURSES, "cn=carers", null)))
        .containsOnly(0);
  }

  @Test
  void anAdmittedGroupCannotBeDeletedOnceItIsEmpty() {
    server.save(
        readRule("phones", "ratchetAttribute: homePhone|member: " + NURSES),
        role("all", "subtree-administrator", CAT),
        CODES);
    assertThat(asCat(delete(ANN), delete(NURSES))).containsExactly(0, 50);
  }

  @Test
  void aDeviceInAnAdmittedGroupCanBeDeleted() {
    String printer = "cn=printer,o=h";
    server.save(
        "dn: " + printer + "|objectClass: device",
        modify(NURSES, "add: member|member: " + printer),
        readRule("phones", "ratchetAttribute: homePhone|member: " + NURSES),
        role("all", "subtree-administrator", CAT));
    assertThat(asCat(delete(printer))).containsOnly(0);
  }

  @Test
  void aUniqueRuleInLostAndFoundStillRestricts() {
    String box = "cn=box,cn=config";
    server.save("dn: " + box + "|objectClass: applicationProcess");
    heal();
    server.save(delete(box));
    other.save("dn: cn=u," + box + "|objectClass: ratchetUniqueRule|ratchetAttribute: mail");
    heal();
    server.save(set(ANN, "mail", "a@h"));
    assertThat(server.code(set(BOB, "mail", "a@h"))).isEqualTo(19);
  }

  private List<Integer> asCat(String... writes) {
    return Stream.of(writes).map(ldif -> server.code(server.signIn(CAT), ldif)).toList();
  }
}
