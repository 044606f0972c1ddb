package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.model.Format;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.WriteOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scope stays with the entry that it named, and gives nothing to the next holder of the name. */
class BoundScopeTest extends TwoServers {
  private static final String VIP = "ou=vip,o=h";
  private static final String RULE = "cn=r,cn=config";

  @ParameterizedTest
  @ValueSource(ints = {Format.SECOND, Format.THIRD})
  void aRoleFollowsItsUnit(int writtenAt) {
    server.core.format = writtenAt;
    server.save(unit(VIP), person("uid=chair," + VIP), role("r", "help-desk", CAT, ICU));
    server.core.format = Format.THIRD;
    assertThat(resets(BOB)).isTrue();
    server.save(rename(ICU, "ou=ward", null), rename(VIP, "ou=icu", null));
    assertThat(resets("uid=chair," + ICU)).isFalse();
    assertThat(resets("uid=bob,ou=ward,o=h")).isTrue();
    assertThat(server.values(RULE, "ratchetScope")).containsExactly("ou=ward,o=h");
  }

  @Test
  void aScopeCoversNoNameThatDiffersInCase() {
    String type = "( 1.2.1 NAME 'principal' SUP name EQUALITY caseExactMatch )";
    String service = "dn: %s|objectClass: account|objectClass: extensibleObject|uid: www";
    String upper = "principal=HTTP,o=h";
    String lower = "principal=http,o=h";
    server.save(
        modify("cn=schema", "add: attributeTypes|attributeTypes: " + type),
        service.formatted(lower),
        service.formatted(upper),
        readRule("r", "ratchetScope: " + upper));
    assertThat(reads(server.signIn(CAT), upper, "uid")).isFalse();
    assertThat(reads(server.signIn(CAT), lower, "uid")).isTrue();

    server.save(
        delete(RULE), unit("ou=a," + upper), role("r", "subtree-administrator", CAT, upper));
    var move =
        server.start(server.signIn(CAT), rename("ou=a," + upper, "ou=a", lower), WriteOptions.NONE);
    assertThat(move.join().code()).isEqualTo(ResultCode.INSUFFICIENT_ACCESS_RIGHTS);
  }

  @Test
  void aRuleHidesAUnitThatWasRenamedElsewhere() {
    server.save(readRule("r", "ratchetScope: " + ICU));
    assertThat(reads(server.signIn(CAT), BOB, "sn")).isFalse();
    other.save(rename(ICU, "ou=ward", null));
    heal();
    assertThat(reads(server.signIn(CAT), "uid=bob,ou=ward,o=h", "sn")).isFalse();
  }

  @Test
  void aRuleHidesAUnitThatComesBackUnderARenamedParent() {
    server.save(readRule("r", "ratchetScope: " + BOB));
    long id = server.entry(BOB).id();
    server.save(delete(BOB), rename(ICU, "ou=ward", null));
    assertThat(reads(server.signIn(CAT), "uid=ann,ou=ward,o=h", "sn")).isTrue();
    assertThat(server.undelete("uid=bob,ou=ward,o=h", id).join().saved()).isTrue();
    assertThat(reads(server.signIn(CAT), "uid=bob,ou=ward,o=h", "sn")).isFalse();
  }

  @Test
  void aUnitThatLosesItsNameKeepsItsRulesAndItsRivalGainsNoRight() {
    server.save(
        unit(VIP),
        person("uid=star," + VIP),
        role("r", "help-desk", CAT, VIP),
        readRule("hide", "ratchetAttribute: sn|ratchetScope: " + VIP));
    long star = server.entry("uid=star," + VIP).id();
    pass(1000);
    other.save(unit(VIP), person("uid=chair," + VIP));
    heal();
    String moved = server.directory.get(star).dn().toString();
    assertThat(moved).contains("CNF:");
    assertThat(reads(server.signIn(CAT), moved, "sn")).isFalse();
    assertThat(resets(moved)).isTrue();
    assertThat(resets("uid=chair," + VIP)).isFalse();
  }

  @Test
  void theNextHolderOfADeletedScopesNameIsHiddenAndNotOpened() {
    server.save(
        unit(VIP),
        role("r", "help-desk", CAT, VIP),
        readRule("hide", "ratchetAttribute: sn|ratchetScope: " + VIP),
        readRule("open", "ratchetAudience: anonymous|ratchetScope: " + VIP),
        delete(VIP),
        unit(VIP),
        person("uid=chair," + VIP));
    assertThat(resets("uid=chair," + VIP)).isFalse();
    assertThat(reads(Caller.ANONYMOUS, "uid=chair," + VIP, "cn")).isFalse();
    assertThat(reads(server.signIn(CAT), "uid=chair," + VIP, "sn")).isFalse();
    assertThat(reads(server.signIn(CAT), ANN, "sn")).isTrue();

    assertThat(server.values(RULE, "ratchetScope")).containsExactly(VIP + ",cn=deleted");
    server.save(
        modify(RULE, "add: ratchetScope|ratchetScope: " + VIP),
        without("r", "ratchetScope", VIP + ",cn=deleted"));
    assertThat(server.values(RULE, "ratchetScope")).containsExactly(VIP);
    assertThat(resets("uid=chair," + VIP)).isTrue();
  }

  private boolean resets(String dn) {
    return server.code(server.signIn(CAT), modify(dn, "replace: pwdReset|pwdReset: TRUE")) == 0;
  }
}
