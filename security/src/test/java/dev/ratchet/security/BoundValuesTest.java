package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.policy.BoundValues;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.write.Writer;
import dev.ratchet.write.fixture.Sequencer;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BoundValuesTest extends TwoServers {
  private static final String LEAVER = "uid=leaver," + ICU;

  @Test
  void anUnboundMemberGetsOnlyWhatIsStricterInAPolicy() {
    server.save(
        modify(NURSES, "add: member|member: " + LEAVER),
        policy("pwdMinLength: 10"),
        "dn: cn=p,cn=config|objectClass: ratchetPolicy|pwdMinLength: 2|member: " + NURSES,
        rename(BOB, "uid=leaver", null));
    assertThat(server.code(server.signIn(LEAVER), set(LEAVER, "userPassword", "short")))
        .isEqualTo(19);
    assertThat(server.code(server.signIn(ANN), set(ANN, "userPassword", "short"))).isZero();

    server.save(set("cn=p,cn=config", "ratchetNeedsCode", "TRUE"));
    assertThat(server.signsIn(LEAVER, "pw")).isFalse();
  }

  @Test
  void aReplaceKeepsAnOwnerUnboundAndADeleteAndAddBindsIt() {
    server.save(
        set(NURSES, "owner", LEAVER),
        rename(BOB, "uid=leaver", null),
        set(NURSES, "owner", LEAVER) + "|owner: " + ANN);
    assertThat(unbound(server)).containsExactly("owner:" + LEAVER);
    server.save(
        modify(NURSES, "delete: owner|owner: %1$s|-|add: owner|owner: %1$s".formatted(LEAVER)));
    assertThat(unbound(server)).isEmpty();
  }

  @Test
  void aCopyWritesValuesUnboundAndTheyFollowTheirEntry() {
    server.save(
        rename(BOB, "uid=leaver", null),
        modify(NURSES, "add: member|member: " + LEAVER),
        modify(NURSES, "delete: member|member: " + LEAVER));
    for (String name : List.of("member", "owner")) {
      Attr attr = server.directory.schema().attr(name);
      Mod mod =
          new Mod(
              Mod.Kind.ADD,
              attr,
              List.of(LEAVER.getBytes(UTF_8)),
              Set.of(server.entry(LEAVER).id()));
      var update = new ParsedWrite.Modify(Dn.of(NURSES), List.of(mod));
      assertThat(
              server
                  .security
                  .writes()
                  .reproduce(server.admin, update, WriteOptions.NONE, "recover")
                  .join()
                  .saved())
          .isTrue();
    }
    server.save(rename(LEAVER, "uid=bob", null));
    heal();
    assertThat(unbound(other)).containsExactly(BOB, "owner:" + BOB);
  }

  @Test
  void anImportedOwnerIsBoundOnlyToAnEntryThatWasImportedUnderItsName() throws Exception {
    Path store = folder.resolve("imported");
    WritableStore.load(
        store,
        List.of(
            "dn: o=h|objectClass: organization|o: h",
            person("uid=a,o=h"),
            person("uid=b,o=h"),
            "dn: cn=owners,cn=config|objectClass: ratchetAccessRule|ratchetRole: group-owner",
            "dn: cn=g,o=h|objectClass: groupOfMembers|owner: uid=a,o=h|owner: uid=gone,o=h"));
    try (Directory directory = Directory.open(store, StoreSettings.forMemory(32 << 20))) {
      Sequencer core = new Sequencer(directory, 3);
      try (Writer writer = new Writer(directory, core, _ -> false)) {
        core.feed(writer);
        for (String ldif :
            List.of(
                rename("uid=b,o=h", "uid=gone", null),
                rename("uid=a,o=h", "uid=wed", null),
                modify("cn=g,o=h", "add: owner|owner: o=h"),
                set("cn=g,o=h", "owner", "uid=wed,o=h|owner: uid=gone,o=h"))) {
          assertThat(
                  writer
                      .write(server.parse(ldif), WriteOptions.NONE, WriteGuard.NONE)
                      .join()
                      .saved())
              .isTrue();
          Configuration configuration = new Configuration(directory);
          assertThat(Stream.of("a", "wed", "gone"))
              .filteredOn(uid ->
                  directory.get(Dn.of("uid=" + uid + ",o=h")) instanceof Entry account
                      && configuration.isOwner(account.id(), directory.get(Dn.of("cn=g,o=h"))))
              .singleElement()
              .isIn("a", "wed");
        }
      }
    }
  }

  private static List<String> unbound(Fixture at) {
    return BoundValues.notesForImport(at.entry(NURSES), at.directory).stream()
        .map(note -> new String(note, UTF_8))
        .toList();
  }
}
