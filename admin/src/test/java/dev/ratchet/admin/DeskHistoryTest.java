package dev.ratchet.admin;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.admin.desk.DeskView;
import dev.ratchet.history.ShownChange;
import dev.ratchet.security.Security;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.fixture.TwoStores;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What read rules leave of Ann's history for Bob, once the entries that it names are deleted. */
class DeskHistoryTest extends TwoStores {
  private static final String UNIT = "ou=confidential,o=h";
  private static final String GROUP = "cn=patients," + UNIT;

  @AutoClose private Security security;

  @BeforeEach
  void open() {
    security = new Security(east.directory, east.writer, east.core, SiteHelp.NONE, null);
    east.save(unit(UNIT), "dn: " + GROUP + "|objectClass: groupOfNames|member: " + ANN);
  }

  @Test
  void itHidesTheNamesOfADeletedScope() {
    east.save(person("uid=vip," + UNIT), rule("hide", UNIT, ""));
    east.save(delete("uid=vip," + UNIT), delete(GROUP), delete(UNIT));

    assertThat(seen("manager", "uid=vip," + UNIT, BOB)).containsExactly(BOB);
  }

  @ParameterizedTest
  @ValueSource(strings = {GROUP, UNIT})
  void andAHiddenMembershipWhateverBecomesOfItsGroup(String scope) {
    east.save(hidingMembers(scope, ""));
    for (String write :
        List.of(
            delete(GROUP),
            "dn: " + GROUP + "|objectClass: groupOfUniqueNames|uniqueMember: " + BOB,
            delete(GROUP),
            delete(UNIT))) {
      east.save(write);
      assertThat(seen("memberOf", GROUP, NURSES)).as(write).containsExactly(NURSES);
    }
  }

  @Test
  void alsoByALaterRuleAndUnderTheNameOfAnOrphanOrALoser() {
    east.save(delete(GROUP), delete(NURSES), hidingMembers(GROUP, ""));

    assertThat(
            seen(
                "memberOf",
                GROUP,
                "cn=patients,cn=LostAndFound,o=h",
                "cn=patients CNF:1," + UNIT,
                NURSES))
        .containsExactly(NURSES);
  }

  @Test
  void butNotFromSomeoneWhomTheRuleAdmits() {
    east.save(hidingMembers(GROUP, "|member: " + BOB), delete(GROUP));

    assertThat(seen("memberOf", GROUP)).containsExactly(GROUP);
  }

  @Test
  void norIfARuleOnMemberOfShowsIt() {
    east.save(hidingMembers(GROUP, ""), delete(GROUP));
    east.save(rule("show", ANN, "|ratchetAttribute: memberOf|ratchetAudience: signed-in"));

    assertThat(seen("memberOf", GROUP)).containsExactly(GROUP);
  }

  private static String hidingMembers(String scope, String more) {
    return rule("hide", scope, "|ratchetAttribute: member" + more);
  }

  private static String rule(String name, String scope, String more) {
    return "dn: cn=%s,cn=config|objectClass: ratchetReadRule|ratchetScope: %s%s"
        .formatted(name, scope, more);
  }

  private List<String> seen(String attribute, String... added) {
    Caller bob = security.bind(BOB, "pw".getBytes(UTF_8), "").join().caller();
    var values = new ShownChange.Values(attribute, List.of(), List.of(added), "");
    var change = new ShownChange("", ANN, "", "", "", "", "", "", "", List.of(values));
    return new DeskView(east.directory, security, security.readAccess(bob))
        .seen(change, east.entry(ANN)).attributes().stream()
            .flatMap(shown -> shown.newValues().stream())
            .toList();
  }
}
