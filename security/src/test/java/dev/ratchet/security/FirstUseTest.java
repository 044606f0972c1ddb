package dev.ratchet.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.SettingEntries;
import dev.ratchet.security.signin.OldDirectory;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.FirstUse;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Both sides of a cut make an entry that a command needs. */
class FirstUseTest extends TwoServers {
  private static final String KEY = "history-retention";
  private static final String UNIT = "ou=visitors,o=h";

  @Test
  void theLastValueWinsWhicheverSideMadeTheEntryLast() {
    give(server, "30d");
    give(other, "2d");
    give(server, "900d");
    assertHealsTo("900d");
  }

  @Test
  void ofTwoFirstValuesTheLaterWins() {
    give(other, "900d");
    give(server, "30d");
    assertHealsTo("30d");
  }

  @Test
  void anUnsetBeatsAnEarlierValueThatItsSiteNeverSaw() {
    give(server, "2d");
    give(other, "");
    assertHealsTo("");
  }

  @Test
  void oneUnitGetsTheChildrenOfBothSides() {
    addUnit(server);
    addUnit(other);
    server.save("dn: cn=a," + UNIT + "|objectClass: device");
    other.save("dn: cn=b," + UNIT + "|objectClass: device");
    heal();
    assertThat(server.directory.children(other.entry(UNIT).id(), 10)).hasSize(2);
    assertThat(OldDirectory.gave(server.entry(UNIT))).isFalse();
  }

  @Test
  void aUnitThatWasRenamedOrDeletedStaysApartFromTheNext() {
    long renamed = addUnit(server);
    server.save("dn: " + UNIT + "|changetype: modrdn|newrdn: ou=former|deleteoldrdn: 1");
    long deleted = addUnit(server);
    save(server, new ParsedWrite.Delete(Dn.of(UNIT)));
    heal();
    assertThat(addUnit(server)).isEqualTo(addUnit(other)).isNotIn(renamed, deleted);
    save(server, new ParsedWrite.Delete(Dn.of(UNIT)));
    save(server, new ParsedWrite.Undelete(Dn.of(UNIT), deleted));
  }

  @Test
  void aUnitThatOneSideDeletesAgainLeavesTheSameOrphanOnBoth() {
    addUnit(server);
    server.save("dn: cn=a," + UNIT + "|objectClass: device");
    addUnit(other);
    save(other, new ParsedWrite.Delete(Dn.of(UNIT)));
    heal();
    for (Fixture at : List.of(server, other)) {
      assertThat(at.directory.children(EntryId.LOST_AND_FOUND, 10)).hasSize(1);
    }
  }

  @Test
  void aLaterAddRenamesWhatIsBelowTheUnitOnBothSides() {
    String group = "cn=all,o=h";
    addUnit(server);
    server.save("dn: cn=a," + UNIT + "|objectClass: device");
    server.save("dn: " + group + "|objectClass: groupOfNames|member: cn=a," + UNIT);
    server.save("dn: " + UNIT + "|changetype: modrdn|newrdn: ou=former|deleteoldrdn: 1");
    assertThat(server.values(group, "member")).containsExactly("cn=a,ou=former,o=h");
    pass(5000);
    addUnit(other);
    heal();
    for (Fixture at : List.of(server, other)) {
      assertThat(at.values(group, "member")).containsExactly("cn=a," + UNIT);
    }
  }

  private static long addUnit(Fixture at) {
    List<Mod> mods =
        List.of(
            Mod.replace(Types.OBJECT_CLASS, "organizationalUnit"),
            Mod.replace(at.directory.schema().type("ou"), "visitors"));
    save(at, FirstUse.add(Dn.of(UNIT), mods, at.directory));
    return at.entry(UNIT).id();
  }

  private void give(Fixture at, String value) {
    pass(1000);
    save(at, SettingEntries.write(KEY, value, at.directory));
  }

  private static void save(Fixture at, ParsedWrite write) {
    var result = at.security.write(at.security.operator(), write, WriteOptions.NONE).join();
    assertThat(result.saved()).as(result.message()).isTrue();
  }

  private void assertHealsTo(String value) {
    heal();
    for (Fixture at : List.of(server, other)) {
      assertThat(SettingEntries.value(KEY, at.directory)).isEqualTo(value);
      assertThat(LongStream.of(at.directory.children(EntryId.CONFIG, 100)))
          .noneMatch(id -> at.directory.get(id).conflicted());
    }
  }
}
