package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule that loses its scopes or its attributes must not become a rule about everything. */
class NarrowedRuleTest extends TwoServers {
  private static final String BOOK =
      "ratchetAudience: anonymous|ratchetAttribute: cn|ratchetAttribute: sn|ratchetScope: " + ICU;

  @Test
  void aRoleWhoseScopesMergeIntoNoneCoversNothing() {
    server.save(unit("ou=a,o=h"), role("r", "administrator", CAT, ICU, "ou=a,o=h"));
    heal();
    server.save(without("r", "ratchetScope", ICU));
    other.save(without("r", "ratchetScope", "ou=a,o=h"));
    heal();
    Caller cat = server.signIn(CAT);
    assertThat(server.security.isAdministrator(cat)).isFalse();
    assertThat(server.code(cat, modify(NURSES, "replace: description|description: x")))
        .isEqualTo(50);
    assertThat(server.code(modify("cn=r,cn=config", "replace: ratchetScope"))).isEqualTo(19);

    server.save(modify("cn=r,cn=config", "add: ratchetScope|ratchetScope: " + ICU));
    assertThat(server.code(cat, modify(BOB, "replace: title|title: x"))).isZero();
  }

  @Test
  void norDoesOneWhoseRemovalMeetsAReplace() {
    server.save(role("r", "administrator", CAT, ICU, LAB));
    heal();
    other.save(modify("cn=r,cn=config", "replace: ratchetScope|ratchetScope: " + ICU));
    pass(1000);
    server.save(without("r", "ratchetScope", ICU));
    heal();
    assertThat(server.values("cn=r,cn=config", "ratchetScope")).isEmpty();
    assertThat(server.security.isAdministrator(server.signIn(CAT))).isFalse();
  }

  @Test
  void aRuleThatHasForgottenItsRemovedScopesStillCoversNothing() {
    server.save(role("r", "administrator", CAT, ICU));
    Entry rule = server.entry("cn=r,cn=config");
    pass(1000);
    Edit forgetting = new Edit.Restate("ratchetScope", rule.version("ratchetScope") + 1, List.of());
    server.core.originate(new Op.Modify(rule.id(), List.of(forgetting)));
    assertThat(server.values("cn=r,cn=config", "ratchetScope")).isEmpty();
    assertThat(server.security.isAdministrator(server.signIn(CAT))).isFalse();
  }

  @Test
  void aReplaceOfTheScopesThatARuleNeverHadChangesNothing() {
    server.save(role("r", "administrator", CAT));
    pass(1000);
    server.save(modify("cn=r,cn=config", "replace: ratchetScope"));
    assertThat(server.security.isAdministrator(server.signIn(CAT))).isTrue();
  }

  @Test
  void norDoesOneThatHasWaited() {
    server.save(role("r", "administrator", CAT));
    pass(1000);
    WriteOptions late = WriteOptions.NONE.forRequester(WritableStore.waited(200));
    assertThat(server.start(modify("cn=r,cn=config", "replace: ratchetScope"), late).join().saved())
        .isTrue();
    assertThat(server.security.isAdministrator(server.signIn(CAT))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRuleStillHidesAfterAReplaceOfTheAttributesThatItNeverHad(boolean conditional)
      throws LDAPException {
    server.save(readRule("hide", "ratchetScope: " + BOB));
    pass(1000);
    WriteOptions options =
        conditional
            ? WriteOptions.NONE.asserting(Filter.create("(!(ratchetAttribute=*))")).needingOwner()
            : WriteOptions.NONE.forRequester(WritableStore.waited(200));
    String write = modify("cn=hide,cn=config", "replace: ratchetAttribute");
    assertThat(server.start(write, options).join().saved()).isTrue();
    assertThat(reads(server.signIn(CAT), BOB, "sn")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "|ratchetAttribute: cn"})
  void andAfterAPermissiveDeleteOfThem(String value) {
    server.save(readRule("hide", "ratchetScope: " + BOB));
    String write = modify("cn=hide,cn=config", "delete: ratchetAttribute" + value);
    assertThat(server.code(write)).isEqualTo(16);
    WriteOptions permissive = new WriteOptions(null, false, false, true, false);
    pass(1000);
    assertThat(
            server.start(write, permissive.forRequester(WritableStore.waited(200))).join().saved())
        .isTrue();
    assertThat(reads(server.signIn(CAT), BOB, "sn")).isFalse();
  }

  @Test
  void aReadRuleWhoseAttributesMergeIntoNoneOpensNothing() {
    server.save(readRule("book", BOOK));
    heal();
    server.save(without("book", "ratchetAttribute", "cn"));
    other.save(without("book", "ratchetAttribute", "sn"));
    heal();
    assertThat(reads(Caller.ANONYMOUS, BOB, "uid")).isFalse();
    assertThat(reads(server.signIn(CAT), BOB, "uid")).isTrue();
  }

  @Test
  void aReadRuleWhoseScopesMergeIntoNoneOpensNothingAndHidesNoLess() {
    String scopes = "|ratchetScope: " + BOB + "|ratchetScope: " + ANN;
    server.save(
        readRule("open", "ratchetAudience: anonymous|ratchetAttribute: cn" + scopes),
        readRule("hide", "ratchetAttribute: sn" + scopes));
    heal();
    for (String rule : List.of("open", "hide")) {
      server.save(without(rule, "ratchetScope", ANN));
      other.save(without(rule, "ratchetScope", BOB));
    }
    heal();
    assertThat(reads(Caller.ANONYMOUS, CAT, "cn")).isFalse();
    assertThat(reads(server.signIn(CAT), BOB, "sn")).isFalse();
    assertThat(reads(server.signIn(CAT), BOB, "cn")).isTrue();
  }

  @Test
  void ofTwoRacingRemovalsTheLastIsRefused() {
    server.save(readRule("book", BOOK));
    server.core.hold();
    var writes =
        List.of(
            server.start(without("book", "ratchetAttribute", "cn")),
            server.start(without("book", "ratchetAttribute", "sn")));
    server.core.release();
    assertThat(writes).map(write -> write.join().code().intValue()).containsExactly(0, 19);
  }

  @Test
  void aCopyCannotStripARulesScope() throws Exception {
    server.save(unit("ou=a,o=h"), role("r", "administrator", CAT, "ou=a,o=h"));
    String strip = modify("cn=r,cn=config", "replace: ratchetScope");
    assertThat(reproduce(strip)).isEqualTo(19);
    long id = server.entry("ou=a,o=h").id();
    server.save(delete("ou=a,o=h"));
    assertThat(reproduce(strip)).isZero();
    Caller cat = server.signIn(CAT);
    assertThat(server.security.isAdministrator(cat)).isFalse();

    assertThat(server.undelete("ou=a,o=h", id).join().saved()).isTrue();
    assertThat(server.code(cat, unit("ou=b,ou=a,o=h"))).isZero();
  }

  @Test
  void aScopeThatWouldBeOverlookedIsRefused() {
    assertThat(server.code(role("r", "administrator", CAT) + "|ratchetScope;lang-en: " + ICU))
        .isEqualTo(19);
    server.save(readRule("book", BOOK));
    assertThat(server.code(rename("cn=book,cn=config", "ratchetAttribute=mail", null)))
        .isEqualTo(19);
  }

  @Test
  void anOrphanedRuleOrPolicyRestrictsAndGivesNothing() {
    String folder = "cn=folder,cn=config";
    server.save(
        "dn: " + folder + "|objectClass: ratchetContainer",
        role("all", "subtree-administrator", CAT));
    heal();
    server.save(delete(folder));
    other.save(
        readRule("hide,cn=folder", "ratchetAttribute: sn|member: " + ANN),
        readRule("open,cn=folder", "ratchetAudience: anonymous"),
        role("boss,cn=folder", "administrator", BOB),
        "dn: cn=long," + folder + "|objectClass: ratchetPolicy|pwdMinLength: 9|member: " + BOB);
    heal();
    Caller cat = server.signIn(CAT);
    assertThat(reads(cat, BOB, "sn")).isFalse();
    assertThat(reads(server.signIn(ANN), BOB, "sn")).isTrue();
    assertThat(reads(Caller.ANONYMOUS, BOB, "cn")).isFalse();
    assertThat(server.security.isAdministrator(server.signIn(BOB))).isFalse();
    assertThat(server.code(modify(BOB, "replace: userPassword|userPassword: short"))).isEqualTo(19);

    String stray = "cn=hide,cn=LostAndFound,o=h";
    assertThat(server.code(cat, delete(stray))).isEqualTo(32);
    assertThat(server.code(rename(stray, "cn=hide", "o=h"))).isEqualTo(53);
    server.save(delete(stray));
    assertThat(reads(cat, BOB, "sn")).isTrue();
  }
}
