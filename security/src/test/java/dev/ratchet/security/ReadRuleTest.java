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

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.FilterTarget;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadRuleTest {
  private static final String ICU = "ou=icu,o=h";
  private static final String HIDE_ICU = "ratchetScope: " + ICU;

  @TempDir Path folder;
  @AutoClose Fixture server;
  private Caller ann;
  private Caller cat;

  @BeforeEach
  void start() throws Exception {
    server = new Fixture(folder);
    ann = server.signIn(ANN);
    cat = server.signIn(CAT);
  }

  @Test
  void aChainUnderARuleReachesAMemberWithAnOption() {
    server.save(rule("hide", "ratchetAttribute: mail"));
    Edit asImported = new Edit.Replace("member;lang-de", List.of(BOB.getBytes(UTF_8)));
    server.core.originate(new Op.Modify(server.entry(NURSES).id(), List.of(asImported)));

    FilterTarget seen = server.security.readAccess(cat).asSeen(server.entry(NURSES));
    assertThat(seen.inChain(Types.MEMBER.attr(), Dn.of(BOB))).isTrue();
    assertThat(seen.inChain(Types.MEMBER.attr(), Dn.of(CAT))).isFalse();
  }

  @Test
  void theStructuralClassIsHiddenWithTheClasses() {
    server.save(rule("hide", "ratchetAttribute: objectClass|member: " + NURSES));
    assertThat(
            Stream.of(ann, cat)
                .map(server.security::readAccess)
                .map(access -> access.attribute(server.entry(BOB), Types.STRUCTURAL_OBJECT_CLASS)))
        .containsExactly(true, false);
  }

  @Test
  void anAttributeIsHiddenUntilSomeRuleAdmitsTheCaller() {
    server.save(rule("hide", "ratchetAttribute: rfc822Mailbox|ratchetAttribute: name"));
    assertThat(shown(cat, BOB)).containsExactly("uid");
    assertThat(shown(server.admin, BOB)).containsExactly("uid", "mail", "sn", "userPassword");

    server.save(
        rule("own", "ratchetAttribute: mail|ratchetAudience: self"),
        modify("cn=hide,cn=config", "add: member|member: " + NURSES));
    assertThat(shown(cat, CAT)).containsExactly("uid", "mail");
    assertThat(shown(cat, BOB)).containsExactly("uid");
    assertThat(shown(ann, BOB)).containsExactly("uid", "mail", "sn");

    server.save(modify(NURSES, "replace: member|member: " + BOB));
    assertThat(shown(ann, BOB)).containsExactly("uid");
  }

  @Test
  void theDeepestScopeDecides() {
    server.save(
        rule("open", "ratchetAudience: anonymous"),
        rule("icu", HIDE_ICU),
        rule("bob", "ratchetScope: " + BOB + "|ratchetAudience: signed-in"));
    assertThat(shown(Caller.ANONYMOUS, CAT)).containsExactly("uid", "mail", "sn");
    assertThat(shown(Caller.ANONYMOUS, BOB)).isEmpty();
    assertThat(shown(Caller.ANONYMOUS, "cn=config")).isEmpty();
    assertThat(shown(cat, ANN)).isEmpty();
    assertThat(shown(cat, BOB)).containsExactly("uid", "mail", "sn");
  }

  @Test
  void anOrphanFromAHiddenSubtreeStaysHidden() throws Exception {
    server.save(unit("ou=vip,o=h"), rule("vip", "ratchetScope: ou=vip,o=h"));
    try (Fixture other = new Fixture(folder, 2, server)) {
      other.core.pull(server.core);
      other.save(person("uid=star,ou=vip,o=h"));
      server.save(delete("ou=vip,o=h"));
      server.core.pull(other.core);
    }
    assertThat(shown(cat, "uid=star,cn=LostAndFound,o=h")).isEmpty();
  }

  @Test
  void aWriteCannotTellAHiddenEntryFromAMissingOne() {
    server.save(rule("icu", HIDE_ICU), role("subtree-administrator"));
    Caller bob = server.signIn(BOB);
    for (Caller caller : List.of(cat, bob)) {
      assertThat(answers(caller, ICU)).isEqualTo(answers(caller, "ou=none,o=h"));
      assertThat(answers(caller, ANN)).isEqualTo(answers(caller, "uid=ann,ou=none,o=h"));
      assertThat(answers(caller, "cn=icu,cn=config"))
          .isEqualTo(answers(caller, "cn=none,cn=config"));
    }
    assertThat(server.code(bob, modify(BOB, "replace: userPassword|userPassword: new"))).isZero();
  }

  @Test
  void aDelegateCannotGetRoundARule() {
    server.save(
        rule("mail", HIDE_ICU + "|ratchetAttribute: mail|member: " + NURSES),
        role("subtree-administrator"));
    assertThat(
            Stream.of(
                    modify(BOB, "delete: mail|mail: guess@h"),
                    modify(BOB, "add: mail|mail: guess@h"),
                    modify(NURSES, "add: member|member: " + CAT),
                    rename(BOB, "uid=bob", "o=h"),
                    rename(ICU, "ou=open", null),
                    modify(BOB, "replace: mail|mail: new@h"),
                    rename(BOB, "uid=rob", null))
                .map(ldif -> server.code(cat, ldif)))
        .containsExactly(50, 50, 50, 50, 50, 0, 0);
  }

  @Test
  void aScopeFollowsItsEntry() {
    server.save(rule("bob", "ratchetScope: " + BOB), rename(ICU, "ou=ward", null));
    assertThat(shown(cat, "uid=bob,ou=ward,o=h")).isEmpty();
  }

  @Test
  void aNamesakeOfAScopeIsRenamedOnlyOnceItsRuleFollows() {
    server.save(rule("bob", "ratchetScope: " + BOB), delete(BOB), person(BOB));
    assertThat(server.code(rename(ICU, "ou=ward", null))).isEqualTo(53);
    server.save(
        modify("cn=bob,cn=config", "add: ratchetScope|ratchetScope: uid=bob,ou=ward,o=h"),
        rename(ICU, "ou=ward", null));
    assertThat(shown(cat, "uid=bob,ou=ward,o=h")).isEmpty();
  }

  @Test
  void aRuleThatWouldNotDoWhatWasMeantIsRefused() {
    server.save(rule("mail", HIDE_ICU + "|ratchetAttribute: mail"));
    assertThat(
            Stream.of(
                    rule("a", "ratchetAttribute: mial"),
                    rule("a", "ratchetAttribute: userPassword|ratchetAudience: self"),
                    rule("a", "ratchetAttribute: mail|ratchetAudience: all"),
                    rule("a", "ratchetScope: ou=typo,o=h"),
                    rule("a", "member: " + NURSES),
                    rule("a", HIDE_ICU).replace("cn=config", "o=h"),
                    modify("cn=mail,cn=config", "delete: ratchetAttribute|ratchetAttribute: mail"))
                .map(server::code))
        .containsOnly(19);
  }

  private static String rule(String name, String attributes) {
    return "dn: cn=" + name + ",cn=config|objectClass: ratchetReadRule|" + attributes;
  }

  private static String role(String role) {
    return "dn: cn=role,cn=config|objectClass: ratchetAccessRule|ratchetRole: "
        + role
        + "|member: "
        + CAT;
  }

  private List<String> shown(Caller caller, String dn) {
    ReadAccess access = server.security.readAccess(caller);
    Entry entry = server.entry(dn);
    return Stream.of("uid", "mail", "sn", "userPassword")
        .filter(name ->
            access.entry(entry) && access.attribute(entry, server.directory.schema().type(name)))
        .toList();
  }

  private List<String> answers(Caller caller, String dn) {
    return Stream.of(
            modify(dn, "replace: description|description: x"),
            modify(dn, "replace: userPassword|userPassword: x"),
            modify("cn=below," + dn, "replace: description|description: x"),
            delete(dn),
            rename(dn, "cn=x", null),
            rename(NURSES, "cn=nurses", dn),
            person("uid=x," + dn))
        .map(ldif -> server.start(caller, ldif, WriteOptions.NONE).join())
        .map(result -> result.code() + " " + result.matchedDn() + " " + result.message())
        .toList();
  }
}
