package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ADMIN;
import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.hash;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessTest {
  private static final String RESET = "replace: userPassword|userPassword: " + hash("new");
  private static final String RETITLE = "replace: title|title: Chief";

  @TempDir Path folder;
  @AutoClose Fixture server;
  private Caller cat;

  @BeforeEach
  void start() throws Exception {
    server = new Fixture(folder);
    cat = server.signIn(CAT);
  }

  @Test
  void anonymousCallersNeitherReadNorWrite() {
    assertThat(server.security.readAccess(Caller.ANONYMOUS).entry(server.entry("o=h"))).isFalse();
    assertThat(server.code(Caller.ANONYMOUS, delete(BOB))).isEqualTo(8);
    assertThat(server.bind(ADMIN, "").code()).isEqualTo(ResultCode.UNWILLING_TO_PERFORM);
    assertThat(server.bind("", "pw").code()).isEqualTo(ResultCode.INVALID_CREDENTIALS);
  }

  @Test
  void anOrdinaryUserReadsNoSecretsAndServesOnlyThemselves() throws Exception {
    ReadAccess access = server.security.readAccess(cat);
    assertThat(access.entry(server.entry(ANN))).isTrue();
    assertThat(access.attribute(server.entry(ANN), Types.MAIL)).isTrue();
    assertThat(access.entry(server.entry("cn=config"))).isFalse();
    assertThat(access.unlimited()).isFalse();
    assertThat(readsPassword(CAT)).isFalse();
    assertThat(
            access.attribute(server.entry(ANN), server.directory.schema().type("sambaNTPassword")))
        .isFalse();

    String phone = "replace: mobile|mobile: 555";
    assertThat(
            codes(
                modify(CAT, phone),
                modify(ANN, phone),
                modify(CAT, RETITLE),
                modify(CAT, phone + "|-|replace: pwdReset"),
                modify(NURSES, "add: member|member: " + CAT),
                person("uid=x,o=h"),
                delete(CAT),
                rename(CAT, "uid=c", null)))
        .containsExactly(0, 50, 50, 50, 50, 50, 50, 50);
    for (String probe : List.of("(userPassword=*)", "(!(userPassword=x))")) {
      WriteOptions assertion = new WriteOptions(Filter.create(probe), false, false, false, false);
      assertThat(server.start(cat, modify(CAT, phone), assertion).join().code())
          .isEqualTo(ResultCode.ASSERTION_FAILED);
    }
  }

  @Test
  void aRoleFollowsNestedGroupsAndEndsAtOnce() {
    server.save(
        "dn: cn=it,o=h|objectClass: groupOfNames|member: " + NURSES,
        rule("administrator", "cn=it,o=h"));
    assertThat(server.security.isAdministrator(cat)).isFalse();
    server.save(modify(NURSES, "add: member|member: " + CAT));
    assertThat(codes(modify(ANN, RETITLE))).containsExactly(0);
    assertThat(readsPassword(ANN)).isTrue();
    server.save(modify(CAT, "replace: nsAccountLock|nsAccountLock: true"));
    assertThat(codes(modify(ANN, RETITLE))).containsExactly(50);
    assertThat(readsPassword(ANN)).isFalse();
    server.save(modify(CAT, "replace: nsAccountLock"));
    cat = server.signIn(CAT);
    assertThat(codes(modify(ANN, RETITLE))).containsExactly(0);
    server.save(modify(NURSES, "delete: member|member: " + CAT));
    assertThat(codes(modify(ANN, RETITLE))).containsExactly(50);
  }

  @Test
  void aSubtreeAdministratorStaysInScope() {
    server.save(rule("subtree-administrator", CAT) + "|ratchetScope: ou=icu,o=h");
    assertThat(
            codes(
                person("uid=x,ou=icu,o=h"),
                modify(BOB, RETITLE),
                delete(BOB),
                person("uid=x,o=h"),
                rename(ANN, "uid=ann", "o=h"),
                modify(NURSES, "add: member|member: " + CAT),
                rule("administrator", CAT)))
        .containsExactly(0, 0, 0, 50, 50, 50, 50);
  }

  @Test
  void aSubtreeAdministratorCannotGainARole() {
    server.save(
        rule("subtree-administrator", CAT),
        rule("administrator", NURSES),
        modify(NURSES, "add: member|member: uid=future,o=h"));
    assertThat(
            codes(
                modify(NURSES, "add: member|member: " + CAT),
                modify(ANN, RESET),
                modify(ADMIN, RESET),
                delete(ANN),
                modify("cn=administrator,cn=config", "add: member|member: " + CAT)))
        .containsOnly(50);
    assertThat(
            server
                .start(cat, delete("ou=icu,o=h"), new WriteOptions(null, false, false, false, true))
                .join()
                .code())
        .isEqualTo(ResultCode.INSUFFICIENT_ACCESS_RIGHTS);
    assertThat(codes(person("uid=future,o=h"))).containsExactly(0);
    assertThat(server.security.isAdministrator(server.signIn("uid=future,o=h"))).isFalse();
  }

  @Test
  void aRefusedTreeDeleteDeletesNothingHoweverLarge() {
    server.save(rule("subtree-administrator", CAT), rule("administrator", BOB));
    server.core.hold();
    var adds =
        IntStream.range(0, 5000)
            .mapToObj(i -> server.start("dn: cn=d" + i + ",ou=icu,o=h|objectClass: device"))
            .toList();
    server.core.release();
    assertThat(adds).allMatch(add -> add.join().saved());
    int changes = server.core.journal().size();

    WriteOptions tree = new WriteOptions(null, false, false, false, true);
    assertThat(server.start(cat, delete("ou=icu,o=h"), tree).join().code())
        .isEqualTo(ResultCode.INSUFFICIENT_ACCESS_RIGHTS);
    assertThat(server.core.journal()).hasSize(changes);
  }

  @Test
  void theHelpDeskResetsOnlyOrdinaryPasswords() {
    server.save(rule("help-desk", CAT), rule("administrator", NURSES));
    assertThat(
            codes(
                modify(BOB, RESET),
                modify(BOB, "replace: pwdAccountLockedTime"),
                modify(BOB, RETITLE),
                modify(BOB, "replace: nsAccountLock"),
                modify(ANN, RESET),
                modify(ADMIN, RESET),
                delete(BOB)))
        .containsExactly(0, 0, 50, 50, 50, 50, 50);
    assertThat(readsPassword(BOB)).isFalse();
  }

  @Test
  void serviceAccountsOnlyRead() {
    server.save(rule("reader", CAT));
    assertThat(server.security.readAccess(cat).unlimited()).isTrue();
    assertThat(readsPassword(BOB)).isFalse();
    assertThat(codes(modify(CAT, "replace: mobile|mobile: 555"))).containsExactly(50);
    server.save(rule("password-reader", CAT));
    assertThat(readsPassword(BOB)).isTrue();
    assertThat(readsPassword(ADMIN)).isFalse();
  }

  @Test
  void aRuleThatWouldDoNothingIsRefused() {
    assertThat(server.code(rule("helpdesk", CAT))).isEqualTo(19);
    assertThat(server.code(rule("reader", "uid=typo,o=h"))).isEqualTo(19);
    assertThat(server.code(rule("reader", CAT) + "|ratchetScope: ou=typo,o=h")).isEqualTo(19);
    assertThat(server.code(rule("reader", CAT).replace("cn=config", "o=h"))).isEqualTo(19);
  }

  private static String rule(String role, String member) {
    return "dn: cn="
        + role
        + ",cn=config|objectClass: ratchetAccessRule|ratchetRole: "
        + role
        + "|member: "
        + member;
  }

  private List<Integer> codes(String... ldifs) {
    return Stream.of(ldifs).map(ldif -> server.code(cat, ldif)).toList();
  }

  private boolean readsPassword(String dn) {
    return server.security.readAccess(cat).attribute(server.entry(dn), Types.USER_PASSWORD);
  }

  @Test
  void theAdministratorsEntryStays() {
    assertThat(server.code(delete(ADMIN))).isEqualTo(53);
  }

  @Test
  void aReaderRuleTakesNoScope() {
    String scope = "ratchetScope: ou=icu,o=h";
    String rule = "dn: cn=app,cn=config|objectClass: ratchetAccessRule|member: " + CAT;
    assertThat(server.code(rule + "|ratchetRole: reader|" + scope)).isEqualTo(19);
    server.save(rule + "|ratchetRole: reader");
    assertThat(server.code(modify("cn=app,cn=config", "add: ratchetScope|" + scope))).isEqualTo(19);
    server.save(
        modify(
            "cn=app,cn=config",
            "replace: ratchetRole|ratchetRole: proxy|-|add: ratchetScope|" + scope));
    assertThat(server.code(modify("cn=app,cn=config", "replace: ratchetRole|ratchetRole: reader")))
        .isEqualTo(19);
  }
}
