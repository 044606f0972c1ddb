package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static java.util.Locale.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.fixture.Transfers;
import dev.ratchet.directory.index.DeletedNumbers;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Numbers are used up only as entries get them. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NumbersTest {
  private static final long FIRST = 100_000_000;

  @TempDir Path folder;
  @AutoClose WritableStore server;

  @BeforeEach
  void start() throws Exception {
    server = new WritableStore(folder);
  }

  @Test
  void aGroupTooLargeForTheTailCostsOneNumber() {
    String members =
        IntStream.range(0, 40_000).mapToObj(i -> "|member: cn=" + i).collect(Collectors.joining());
    server.save("dn: cn=staff,o=h|objectClass: groupOfNames" + members);

    assertThat(numberOfNewGroup("a")).isEqualTo(FIRST + 1);
  }

  @Test
  void aBacklogCostsNoNumber() {
    server.save(modify(BOB, "replace: sn|sn: Healed"));
    server.writer.journaledInBulk(server.directory.appliedUsn());

    assertThat(numberOfNewGroup("a")).isEqualTo(FIRST);
  }

  @Test
  void refusedAddsCostNoNumber() {
    WriteOptions fails =
        new WriteOptions(Filter.createPresenceFilter("mail"), false, false, false, false);
    for (int i = 0; i < 10; i++) {
      assertThat(server.start(unit("ou=a,o=h"), fails).join().code())
          .isEqualTo(ResultCode.ASSERTION_FAILED);
    }

    assertThat(numberOfNewGroup("a")).isEqualTo(FIRST);
  }

  @Test
  void oneEntryThatRunsAheadOfThePoolCostsOneNumber() {
    assertThat(numberOfNewGroup("runner")).isEqualTo(FIRST);
    for (int i = 20; i > 0; i--) {
      server.save(modify("cn=runner,o=h", "replace: gidNumber|gidNumber: " + (FIRST + i)));
    }

    assertThat(numberOfNewGroup("a")).isEqualTo(FIRST + 2);
  }

  @Test
  void aLongRunOfTakenNumbersIsPassedInSeveralTurns() {
    int taken = 300;
    for (int i = 0; i < taken; i++) {
      server.save(group("old" + i) + "|gidNumber: " + (FIRST + taken + i));
    }
    long checks = server.core.checks();

    assertThat(numberOfNewGroup("a")).isEqualTo(FIRST + 2L * taken);
    assertThat(server.core.checks() - checks).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"in memory", "sealed", "folded", "purged", "hidden"})
  void aDeletedEntryKeepsItsNumber(String state) {
    server.save(group("leaver") + "|gidNumber: " + (FIRST + 1));
    if (state.equals("hidden")) {
      server.core.originate(new Op.HideTree(server.entry("cn=leaver,o=h").id(), EntryId.BASE, 0));
    } else {
      server.save(WritableStore.delete("cn=leaver,o=h"));
    }
    switch (state) {
      case "sealed" -> server.directory.flush();
      case "folded" -> server.directory.tidy();
      case "purged" -> server.purge();
      default -> {}
    }

    assertThat(numberOfNewGroup("a")).isEqualTo(FIRST + 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"in the base", "in a layer", "in a row too large for a shape"})
  void soDoesOneWhoseLayersAreMerged(String place) {
    server.save(
        group("leaver")
            + "|gidNumber: "
            + (FIRST + 1)
            + (place.contains("large") ? "|description: " + "x".repeat(200_000) : ""));
    if (place.equals("in the base")) {
      server.directory.tidy();
    }
    server.save(WritableStore.delete("cn=leaver,o=h"));
    mergeLayers();

    HeldNumbers held = server.writer.numbers().held;
    held.catchUp().join();
    assertThat(held.contains(Types.GID_NUMBER, Numbers.text(FIRST + 1))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatGetsItAmongManyChangesAfterItsDelete(boolean onlyInItsName) {
    server.save("dn: cn=leaver,o=h|objectClass: device");
    long leaver = server.entry("cn=leaver,o=h").id();
    long bob = server.entry(BOB).id();
    server.save(WritableStore.delete("cn=leaver,o=h"));
    server.directory.flush();
    HeldNumbers held = server.writer.numbers().held;
    held.catchUp().join();

    server.core.pass(1000);
    byte[] number = Numbers.text(FIRST + 1);
    String rdn = "gidNumber=" + (FIRST + 1);
    List<Edit> gives = List.of(new Edit.Value("gidNumber", number, true));
    if (onlyInItsName) {
      Name name = new Name(EntryId.BASE, rdn, rdn.toLowerCase(ROOT));
      server.core.originate(new Op.Rename(leaver, name, gives));
      server.core.pass(1);
      server.core.originate(
          new Op.Modify(leaver, List.of(new Edit.Replace("gidNumber", List.of()))));
    } else {
      server.core.originate(new Op.Modify(leaver, gives));
    }
    Edit edit = new Edit.Replace("title", List.of(number));
    server.core.originate(
        LongStream.rangeClosed(1, 10_001)
            .mapToObj(i -> new Op.Modify(bob + (i << 8), List.of(edit)))
            .toArray(Op[]::new));
    server.directory.flush();
    held.catchUp().join();
    mergeLayers();
    held.catchUp().join();

    assertThat(held.contains(Types.GID_NUMBER, number)).isTrue();
  }

  private void mergeLayers() {
    for (int i = 0; i < 8; i++) {
      server.save("dn: cn=pump" + i + ",o=h|objectClass: device");
      server.directory.flush();
    }
    server.directory.upkeep().mergeLayers();
  }

  @Test
  void deletedEntriesWithoutANumberAreNotLookedUp() {
    server.save(group("leaver"), "dn: cn=pump,o=h|objectClass: device");
    long leaver = server.entry("cn=leaver,o=h").id();
    server.directory.flush();
    server.save(WritableStore.delete("cn=leaver,o=h"), WritableStore.delete("cn=pump,o=h"));
    server.directory.flush();

    assertThat(server.writer.numbers().held.toNote(0)).containsExactly(leaver);
  }

  @Test
  void soDoesOneThatCameInAMount() throws Exception {
    try (WritableStore other = new WritableStore(folder, 2, server)) {
      other.save(group("leaver") + "|gidNumber: " + FIRST, WritableStore.delete("cn=leaver,o=h"));
      Transfers.mountAll(other.directory, server.directory);
    }

    HeldNumbers held = server.writer.numbers().held;
    assertThat(held.isComplete(held.notedUsn())).isFalse();
    held.catchUp().join();
    assertThat(held.isComplete(held.notedUsn())).isTrue();
    assertThat(held.contains(Types.GID_NUMBER, Numbers.text(FIRST))).isTrue();
  }

  @Test
  void soDoesOneThatAnEarlierReleaseFolded() {
    server.save(
        group("leaver") + "|gidNumber: " + (FIRST + 1), WritableStore.delete("cn=leaver,o=h"));
    server.directory.tidy();
    KeyValueBatch forget = new KeyValueBatch();
    forget.delete(Family.META, DeletedNumbers.key(Types.GID_NUMBER, Numbers.text(FIRST + 1)));
    server.directory.published().write(forget);

    assertThat(numberOfNewGroup("a")).isEqualTo(FIRST + 2);
  }

  private long numberOfNewGroup(String name) {
    server.save(group(name));
    return Long.parseLong(server.values("cn=" + name + ",o=h", "gidNumber").getFirst());
  }

  private static String group(String name) {
    return "dn: cn=" + name + ",o=h|objectClass: posixGroup";
  }
}
