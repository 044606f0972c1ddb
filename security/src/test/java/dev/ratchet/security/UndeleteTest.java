package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.Deletion;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undelete as a checked write. */
class UndeleteTest {
  private static final String ICU = "ou=icu,o=h";

  @TempDir Path folder;
  @AutoClose Fixture server;
  private long ann;

  @BeforeEach
  void start() throws Exception {
    server = new Fixture(folder);
    ann = server.entry(ANN).id();
  }

  @Test
  void aSubtreeComesBackParentsFirstWithPasswordsAndGroups() {
    long icu = server.entry(ICU).id();
    UUID uuid = server.entry(ANN).uuid();
    server.save(delete(ANN), delete(BOB), delete(ICU));
    server.directory.tidy();
    assertThat(Tombstone.of(server.directory, ann).deletions())
        .extracting(Deletion::author)
        .containsExactly(server.admin.id());
    assertThat(undelete(ANN, ann)).isEqualTo(32);
    assertThat(undelete(ICU, icu)).isZero();
    assertThat(undelete(ANN, ann)).isZero();
    assertThat(undelete(ANN, ann)).isEqualTo(32);
    assertThat(server.entry(ANN).uuid()).isEqualTo(uuid);
    assertThat(server.values(NURSES, "member")).containsExactly(ANN);
    assertThat(server.entry(BOB)).isNull();
    server.signIn(ANN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cn=admins,o=h", "cn=top,cn=config", NURSES})
  void whatCanComeBackKeepsItsProtection(String deleted) {
    String rule = "dn: %s|objectClass: ratchetAccessRule|ratchetRole: %s|member: %s";
    server.save(
        "dn: cn=admins,o=h|objectClass: groupOfNames|member: " + NURSES,
        rule.formatted("cn=top,cn=config", "administrator", "cn=admins,o=h"),
        rule.formatted("cn=desk,cn=config", "help-desk", BOB),
        delete(deleted));
    String reset = modify(ANN, "replace: userPassword|userPassword: known-to-bob");
    assertThat(server.code(server.signIn(BOB), reset)).isEqualTo(50);
    server.passInStore(server.directory.tombstoneLifetime().dividedBy(2).plusDays(1));
    assertThat(server.code(server.signIn(BOB), reset)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cn=admins,o=h", "cn=top,cn=config", NURSES})
  void soDoesTheSubtreeOfItsMember(String deleted) {
    String rule = "dn: %s|objectClass: ratchetAccessRule|ratchetRole: %s|member: %s";
    server.save(
        "dn: cn=admins,o=h|objectClass: groupOfNames|member: " + NURSES,
        person("uid=sub,o=h"),
        rule.formatted("cn=top,cn=config", "administrator", "cn=admins,o=h"),
        rule.formatted("cn=sub,cn=config", "subtree-administrator", "uid=sub,o=h"),
        delete(deleted));
    String move = rename(ICU, "ou=moved", "o=h");
    assertThat(server.code(server.signIn("uid=sub,o=h"), move)).isEqualTo(50);
    server.passInStore(server.directory.tombstoneLifetime().dividedBy(2).plusDays(1));
    assertThat(server.code(server.signIn("uid=sub,o=h"), move)).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ratchetReadRule|ratchetAttribute: mail",
        "ratchetPolicy|pwdMaxFailure: 0",
        "ratchetReadOnlyServer|ratchetFollowerCertificate: AA|ratchetSourceKey: AA"
      })
  void nobodyJoinsAGroupThatADeletedRuleWouldFavor(String kind) {
    server.save(
        "dn: cn=owners,cn=config|objectClass: ratchetAccessRule|ratchetRole: group-owner",
        modify(NURSES, "add: owner|owner: " + BOB),
        "dn: cn=favor,cn=config|objectClass: %s|member: %s".formatted(kind, NURSES),
        delete("cn=favor,cn=config"));
    String join = modify(NURSES, "add: member|member: " + BOB);
    assertThat(server.code(server.signIn(BOB), join)).isEqualTo(50);
    server.passInStore(server.directory.tombstoneLifetime().dividedBy(2).plusDays(1));
    assertThat(server.code(server.signIn(BOB), join)).isZero();
  }

  @Test
  void itIsRefusedWhileTheNameOrTheNumberIsTaken() {
    server.save(delete(ANN), person(ANN));
    assertThat(undelete(ANN, ann)).isEqualTo(68);
    server.save(
        delete(ANN),
        modify(
            BOB,
            "add: objectClass|objectClass: posixAccount|-|add: uidNumber|uidNumber: 100000000|-"
                + "|add: gidNumber|gidNumber: 1|-|add: homeDirectory|homeDirectory: /b"));
    assertThat(undelete(ANN, ann)).isEqualTo(19);
  }

  @Test
  void onlyAnAdministratorMayAndOnlyWellBeforeThePurge() {
    server.save(delete(ANN));
    assertThat(
            server
                .security
                .write(
                    server.signIn(CAT),
                    new ParsedWrite.Undelete(Dn.of(ANN), ann),
                    WriteOptions.NONE)
                .join()
                .code()
                .intValue())
        .isEqualTo(50);
    server.core.pass(Duration.ofDays(91).toMillis());
    assertThat(undelete(ANN, ann)).isEqualTo(53);
  }

  @Test
  void aDeleteThatItHasNotSeenStillHolds() throws Exception {
    try (Fixture other = new Fixture(folder, 2, server)) {
      other.save(delete(ANN));
      server.save(delete(ANN));
      assertThat(undelete(ANN, ann)).isZero();
      other.core.pull(server.core);
      server.core.pull(other.core);
      assertThat(server.entry(ANN)).isNull();
      assertThat(other.entry(ANN)).isNull();
    }
  }

  private int undelete(String dn, long id) {
    return server
        .security
        .write(server.admin, new ParsedWrite.Undelete(Dn.of(dn), id), WriteOptions.NONE)
        .join()
        .code()
        .intValue();
  }
}
