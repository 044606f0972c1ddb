package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Times;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ann is a nurse for good, and Bob for an hour. */
class TimedMembershipTest extends TwoServers {
  private static final long HOUR = 3_600_000;

  private long start;

  @BeforeEach
  void addBob() {
    start = server.core.timeMillis();
    server.save(modify(NURSES, "add: member|member: " + BOB + "|-|" + end(1, BOB)));
    heal();
  }

  private String end(int hours, String member) {
    return "add: ratchetMemberEnd|" + value(hours, member);
  }

  private String value(int hours, String member) {
    return "ratchetMemberEnd: " + Times.text(start + hours * HOUR) + " " + member;
  }

  private static void awaitRemoval(Fixture at, String group) {
    while (!at.values(group, "ratchetMemberEnd").isEmpty()) {
      Thread.onSpinWait();
    }
  }

  /** The other server did not write the membership, so it is in no hurry to write its removal. */
  @Test
  void aFirstEndOutlivesAReplaceOfTheClassesBeyondACut() {
    String night = "cn=night,o=h";
    server.save("dn: " + night + "|objectClass: groupOfNames|member: " + CAT);
    heal();
    server.save(modify(night, end(1, CAT)));
    pass(1000);
    other.save(set(night, "objectClass", "groupOfNames"));
    heal();
    pass(2 * HOUR);
    assertThat(List.of(server, other)).allMatch(at -> at.values(CAT, "memberOf").isEmpty());
  }

  @Test
  void aMemberWhoIsAddedAgainBeyondACutKeepsItsEnd() {
    server.save(modify(NURSES, "delete: member|member: " + BOB));
    pass(1000);
    var permissive = new WriteOptions(null, false, false, true, false);
    assertThat(other.start(modify(NURSES, "add: member|member: " + BOB), permissive).join().saved())
        .isTrue();
    heal();
    assertThat(server.values(BOB, "memberOf")).contains(NURSES);
    pass(2 * HOUR);
    assertThat(List.of(server, other)).allMatch(at -> at.values(BOB, "memberOf").isEmpty());
  }

  @Test
  void noRenameCanTakeTheClassAway() {
    assertThat(server.code(rename(NURSES, "cn=nurses+objectClass=ratchetTimedGroup", null)))
        .isEqualTo(19);
  }

  @Test
  void itEndsAtThatMomentWithoutAnyWrite() throws Exception {
    server.save(role("admins", "administrator", NURSES));
    heal();
    Caller bob = other.signIn(BOB);
    long usn = other.directory.appliedUsn();
    for (boolean member : List.of(true, false)) {
      other.core.pass((start + HOUR) / 1000 * 1000 - other.core.timeMillis() - (member ? 1 : 0));
      assertThat(
              List.of(
                  other.values(NURSES, "member").contains(BOB),
                  other.values(BOB, "memberOf").contains(NURSES),
                  !other.values(BOB, "tokenGroups").isEmpty(),
                  matches(NURSES, "member=" + BOB),
                  matches(BOB, "memberOf=" + NURSES),
                  matches(BOB, "memberOf:1.2.840.113556.1.4.1941:=cn=admins,cn=config"),
                  other.security.isAdministrator(bob)))
          .containsOnly(member);
    }
    assertThat(other.directory.appliedUsn()).isEqualTo(usn);
  }

  private boolean matches(String dn, String filter) throws Exception {
    return Filter.compile(com.unboundid.ldap.sdk.Filter.create(filter), other.directory.schema())
        .matches(other.entry(dn));
  }

  @Test
  void neitherARenameNorAToolThatWritesAllMembersBackLiftsIt() {
    server.save(
        modify(
            NURSES,
            "replace: member|member: "
                + ANN
                + "|member: "
                + BOB
                + "|-|replace: objectClass|objectClass: groupOfNames"),
        rename(BOB, "uid=rob", null));
    pass(2 * HOUR);
    awaitRemoval(server, NURSES);
    assertThat(server.values(NURSES, "member")).containsExactly(ANN);
  }

  @Test
  void anExtensionBeyondACutOutlivesTheRemoval() {
    pass(1000);
    other.save(modify(NURSES, end(5, BOB)));
    pass(2 * HOUR);
    awaitRemoval(server, NURSES);
    heal();
    assertThat(List.of(server, other)).allMatch(at -> at.values(BOB, "memberOf").contains(NURSES));
    pass(4 * HOUR);
    assertThat(List.of(server, other)).allMatch(at -> at.values(BOB, "memberOf").isEmpty());
  }

  @Test
  void noWriteRemovesAnEndThatItHasNotSeen() {
    server.save(modify(NURSES, "delete: ratchetMemberEnd"));
    heal();
    other.save(modify(NURSES, end(1, BOB)));
    pass(1000);
    server.save(
        modify(NURSES, "replace: ratchetMemberEnd|" + value(1, ANN)),
        modify(NURSES, end(2, ANN)),
        modify(NURSES, "delete: ratchetMemberEnd"));
    heal();
    pass(3 * HOUR);
    assertThat(server.values(NURSES, "member")).containsExactly(ANN);
  }

  @Test
  void anUndeleteBringsBackNoMembershipThatHasEnded() {
    long bob = server.entry(BOB).id();
    server.save(modify(NURSES, end(1, ANN)), WritableStore.delete(BOB));
    pass(2 * HOUR);
    while (server.values(NURSES, "ratchetMemberEnd").size() == 2) {
      Thread.onSpinWait();
    }
    assertThat(server.undelete(BOB, bob).join().saved()).isTrue();
    assertThat(server.values(BOB, "memberOf")).isEmpty();
    pass(HOUR);
    awaitRemoval(server, NURSES);
    assertThat(server.values(NURSES, "member")).isEmpty();
  }

  @Test
  void aRuleThatHidesTheMembersHidesTheirEnds() {
    assertThat(reads(server.signIn(CAT), NURSES, "ratchetMemberEnd")).isTrue();
    server.save(readRule("members", "ratchetAttribute: member"));
    assertThat(reads(server.signIn(CAT), NURSES, "ratchetMemberEnd")).isFalse();
  }

  @Test
  void anEndGoesWithItsMember() {
    server.save(
        modify(NURSES, "delete: member|member: " + BOB),
        modify(NURSES, "add: member|member: " + BOB));
    pass(2 * HOUR);
    assertThat(server.values(NURSES, "member")).contains(BOB);
  }

  @Test
  void theLastMemberOfANewGroupLeavesToo() {
    String night = "cn=night,o=h";
    server.save(
        "dn: "
            + night
            + "|objectClass: groupOfUniqueNames|uniqueMember: "
            + CAT
            + "|"
            + value(1, CAT));
    pass(2 * HOUR);
    awaitRemoval(server, night);
    assertThat(server.values(CAT, "memberOf")).isEmpty();
  }

  @Test
  void anEndThatWouldDoNothingIsRefused() {
    assertThat(
            List.of(
                end(1, CAT),
                end(1, "uid=nobody,o=h"),
                end(1, UUID.randomUUID().toString()),
                "add: ratchetMemberEnd|ratchetMemberEnd: tomorrow " + BOB))
        .allMatch(mod -> server.code(modify(NURSES, mod)) == 19);
  }

  @Test
  void itTakesTheRightToEditTheMembers() {
    server.save(role("editors", "editor", CAT) + "|ratchetAttribute: member");
    Caller editor = server.signIn(CAT);
    assertThat(server.code(server.signIn(BOB), modify(NURSES, end(2, BOB)))).isEqualTo(50);
    assertThat(server.code(editor, modify(NURSES, end(2, BOB)))).isZero();
    server.security.audit().awaitLines();
    assertThat(server.auditFile).content().contains(Times.text(start + 2 * HOUR) + " " + BOB);
    server.save(readRule("mail", "ratchetAttribute: mail|member: " + NURSES));
    assertThat(server.code(editor, modify(NURSES, end(3, BOB)))).isEqualTo(50);
  }
}
