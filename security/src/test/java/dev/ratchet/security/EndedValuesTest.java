package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Writes to a group that still stores a member whose time is up, since no roll call ends. */
class EndedValuesTest extends TimedGroupServers {
  @Test
  void aRenewalInOneListLeavesHerOutOfTheOther() throws Exception {
    edit(
        server,
        "add: objectClass|objectClass: extensibleObject",
        "add: uniqueMember|uniqueMember: " + BOB,
        end(1, BOB));
    letEnd(NURSES);

    edit(server, add(BOB));

    assertAfterHeal(BOB, true);
    assertThat(List.of(server, other)).allMatch(at -> at.values(NURSES, "uniqueMember").isEmpty());
  }

  @Test
  void butNotIfAnotherServerHasRenewedHerThere() throws Exception {
    String unique = "add: uniqueMember|uniqueMember: " + BOB;
    edit(server, "add: objectClass|objectClass: extensibleObject", unique, end(1, BOB));
    heal();
    letEnd(NURSES);
    while (!other.values(NURSES, ENDS).isEmpty()) {
      Thread.sleep(5);
    }

    edit(other, unique);
    pass(1000);
    edit(server, add(BOB));

    assertAfterHeal(BOB, true);
    assertThat(List.of(server, other))
        .allMatch(at -> at.values(NURSES, "uniqueMember").equals(List.of(BOB)));
  }

  @Test
  void theSchemaCountsOnlyTheMembersThatShow() throws Exception {
    edit(server, add(BOB), end(1, BOB));
    letEnd(NURSES);
    assertThat(server.code(modify(NURSES, remove(ANN)))).isEqualTo(65);

    edit(server, end(1, ANN));
    letEnd(NURSES);
    assertThat(server.code(modify(NURSES, "delete: member"))).isEqualTo(16);
  }

  @Test
  void soTheirClassCanBeRemoved() throws Exception {
    String night = "cn=night,o=h";
    server.save(
        "dn: "
            + night
            + "|objectClass: posixGroup|objectClass: group|gidNumber: 7000|member: "
            + BOB,
        modify(night, end(1, BOB)));
    letEnd(night);

    assertThat(server.code(modify(night, "delete: objectClass|objectClass: group"))).isZero();
  }

  private void letEnd(String group) throws InterruptedException {
    pass(2 * HOUR);
    while (!server.values(group, ENDS).isEmpty()) {
      Thread.sleep(5);
    }
  }
}
