package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.signin.WrongPasswords;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DelegationTest extends TwoServers {
  private static final String DISABLE = "replace: nsAccountLock|nsAccountLock: TRUE";
  private static final String ENABLE = "replace: nsAccountLock";
  private static final String RESET = "replace: userPassword|userPassword: another one";
  private static final String JOIN = "add: member|member: " + BOB;

  @Test
  void personnelStopsAnyoneButAnAdministratorAndSetsNoPassword() {
    String boss = "uid=boss,o=h";
    server.save(
        person(boss),
        role("hr", "personnel", CAT),
        role("desk", "help-desk", BOB),
        role("boss", "administrator", boss));
    assertThat(asCat(modify(ANN, DISABLE), modify(ANN, ENABLE), modify(BOB, DISABLE)))
        .containsOnly(0);
    assertThat(
            asCat(
                modify(BOB, ENABLE),
                modify(boss, DISABLE),
                modify(ADMIN, DISABLE),
                modify(ANN, RESET),
                modify(ANN, DISABLE + "|-|" + RESET),
                delete(ANN)))
        .containsOnly(50);
  }

  @Test
  void anEditorWritesOnlyItsAttributesInItsScope() {
    String title = "replace: title|title: x";
    server.save(
        role("titles", "editor", CAT, ICU) + "|ratchetAttribute: title",
        role("desk", "help-desk", BOB),
        person("uid=dee,o=h"));
    assertThat(asCat(modify(ANN, title))).containsOnly(0);
    assertThat(
            asCat(
                modify(ANN, title + "|-|replace: sn|sn: x"),
                modify(BOB, title),
                modify("uid=dee,o=h", title),
                modify(ANN, RESET)))
        .containsOnly(50);
  }

  @Test
  void anOwnerEditsMembersOnlyWhereARuleSaysSoAndNoRoleHangsOnThem() {
    server.save(modify(NURSES, "add: owner|owner: " + CAT));
    assertThat(asCat(modify(NURSES, JOIN))).containsOnly(50);
    server.save("dn: cn=owners,cn=config|objectClass: ratchetAccessRule|ratchetRole: group-owner");
    assertThat(
            asCat(modify(NURSES, JOIN), modify(NURSES, "add: owner|owner: " + BOB), delete(NURSES)))
        .containsExactly(0, 50, 50);
    server.save(role("desk", "help-desk", NURSES));
    assertThat(asCat(modify(NURSES, "add: member|member: " + CAT))).containsOnly(50);
  }

  @Test
  void aLaterHolderOfAnOwnersNameOwnsNothing() {
    server.save(
        delete(CAT),
        modify(NURSES, "add: owner|owner: " + CAT),
        person(CAT),
        "dn: cn=owners,cn=config|objectClass: ratchetAccessRule|ratchetRole: group-owner");
    assertThat(asCat(modify(NURSES, JOIN))).containsOnly(50);
  }

  @Test
  void aRuleThatWouldNotDoWhatItSaysIsRefused() {
    assertThat(
            Stream.of(
                    role("a", "editor", CAT),
                    role("b", "help-desk", CAT) + "|ratchetAttribute: title",
                    role("c", "editor", CAT) + "|ratchetAttribute: userPassword",
                    role("d", "group-owner", CAT))
                .map(rule -> write(server.signIn(ADMIN), rule)))
        .containsOnly(19);
  }

  @Test
  void theHelpDeskUndeletesOnlyItsOwnAccountsThatHoldNoRole() {
    String dee = "uid=dee,o=h";
    server.save(
        person(dee), role("desk", "help-desk", CAT, ICU), role("boss", "administrator", BOB));
    List<ParsedWrite.Undelete> undeletes =
        Stream.of(ANN, BOB, dee)
            .map(dn -> new ParsedWrite.Undelete(Dn.of(dn), server.entry(dn).id()))
            .toList();
    server.save(delete(ANN), delete(BOB), delete(dee));
    assertThat(undeletes)
        .map(each ->
            server
                .security
                .write(server.signIn(CAT), each, WriteOptions.NONE)
                .join()
                .code()
                .intValue())
        .containsExactly(0, 50, 50);
  }

  @Test
  void everyServerKnowsWhereAWrongPasswordCameFrom() {
    server.security.bind(ANN, "wrong".getBytes(UTF_8), "10.1.2.3").join();
    gossip();
    assertThat(other.security.wrongPasswords(other.entry(ANN)))
        .map(WrongPasswords.Source::address)
        .containsExactly("10.1.2.3");
  }

  private List<Integer> asCat(String... writes) {
    return Stream.of(writes).map(ldif -> write(server.signIn(CAT), ldif)).toList();
  }

  private int write(Caller caller, String ldif) {
    try {
      return server
          .security
          .write(caller, server.parse(ldif), WriteOptions.NONE)
          .join()
          .code()
          .intValue();
    } catch (LDAPException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
