package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Blocks;
import dev.ratchet.directory.recycle.CarriedMembers;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.directory.tree.ReturningGroups;
import dev.ratchet.directory.verify.EntryDigests;
import dev.ratchet.model.Change;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Types;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.fixture.WritableStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An undelete reaches a server that has purged the tombstone. */
class UndeleteAfterPurgeTest extends TwoStores {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEntryComesBackWithItsValuesAndGroups(boolean inBulk) {
    long ann = east.entry(ANN).id();
    save(east, modify(BOB, "add: manager|manager: " + ANN), delete(ANN));
    purgeInTheWest(ann);
    undelete(ANN, ann);
    deliver(inBulk);

    assertThat(west.values(ANN, "userPassword")).isEqualTo(east.values(ANN, "userPassword"));
    assertThat(west.values(NURSES, "member")).containsExactly(ANN);
    assertThat(west.values(BOB, "manager")).containsExactly(ANN);
    assertThat(west.directory.holding(Types.UID_NUMBER, "100000000".getBytes(UTF_8), 2))
        .containsExactly(ann);
    assertThat(west.directory.size()).isEqualTo(east.directory.size());
    assertSameEntries();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aGroupComesBackWithItsMembers(boolean inBulk, boolean parked) {
    long nurses = east.entry(NURSES).id();
    String nobody = "uid=nobody,o=h";
    save(east, modify(NURSES, "add: member|member: " + BOB + "|member: " + nobody), delete(NURSES));
    save(east, modify(BOB, "replace: sn|sn: Tidied"));
    if (parked) {
      east.directory.tidy();
    }
    List<String> modified = east.values(ANN, "modifyTimestamp");
    purgeInTheWest(nurses);
    undelete(NURSES, nurses);
    deliver(inBulk);

    assertThat(west.values(NURSES, "member")).containsExactlyInAnyOrder(ANN, BOB, nobody);
    assertThat(west.values(ANN, "modifyTimestamp")).isEqualTo(modified);
    assertSameEntries();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPurgedDeleteThatTheUndeleteHadNotSeenStillHolds(boolean inBulk) {
    long ann = east.entry(ANN).id();
    save(west, delete(ANN));
    west.purge();
    save(east, delete(ANN));
    undelete(ANN, ann);
    east.core.pull(west.core);
    deliver(inBulk);

    assertThat(west.entry(ANN)).isNull();
    assertThat(west.values(NURSES, "member")).isEmpty();
    assertSameEntries();
  }

  @Test
  void aLargeGroupsMembersFollowInSteps() throws Exception {
    long nurses = deleteGroup(CarriedMembers.MEMBERS_A_STEP + 10, 31_000);
    purgeInTheWest(nurses);
    undelete(NURSES, nurses);
    east.writer.chores().returningMembers.sendOwn();
    deliver(true);

    assertThat(west.values(NURSES, "member")).hasSize(31_001);
    assertThat(ReturningGroups.unfinished(west.directory.published().store())).isEmpty();
    assertSameEntries();
  }

  @Test
  void onlyAServerThatKeptTheMembersTakesOverSendingThem() throws Exception {
    long nurses = deleteGroup(1, 5_000);
    purgeInTheWest(nurses);
    undelete(NURSES, nurses);
    for (WritableStore server : List.of(west, west, east, east)) {
      exchange();
      assertThat(ReturningGroups.unfinished(server.directory.published().store())).hasSize(1);
      server.writer.chores().returningMembers.takeOverStalled();
    }
    exchange();

    assertThat(west.values(NURSES, "member")).hasSize(5_001);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMembershipOutlastsThePurgeOfEitherEnd(boolean ofGroup) {
    String first = ofGroup ? NURSES : ANN;
    String second = ofGroup ? ANN : NURSES;
    long purged = east.entry(first).id();
    long kept = east.entry(second).id();
    save(east, delete(first));
    purgeInTheWest(purged);
    save(east, delete(second));
    exchangeAndTidy();
    undelete(first, purged);
    exchangeAndTidy();
    assertThat(west.undelete(second, kept).join().saved()).isTrue();
    exchange();

    assertThat(west.values(NURSES, "member")).containsExactly(ANN);
    assertSameEntries();
  }

  @Test
  void aDeleteThatArrivesAfterThePurgeStillHolds() throws Exception {
    try (WritableStore north = new WritableStore(folder, 3, east)) {
      long ann = east.entry(ANN).id();
      save(north, delete(ANN));
      save(east, delete(ANN));
      purgeInTheWest(ann);
      west.core.pull(north.core);
      west.directory.tidy();
      undelete(ANN, ann);
      exchange();

      assertThat(west.entry(ANN)).isNull();
      assertSameEntries();
    }
  }

  @Test
  void purgedEditsThatTheUndeleteHadNotSeenComeBack() throws Exception {
    long nurses = east.entry(NURSES).id();
    String nobody = "uid=nobody,o=h";
    save(west, modify(NURSES, "replace: member|member: " + BOB + "|member: " + nobody));
    save(west, modify(NURSES, "add: description|description: Nights"));
    save(east, delete(NURSES));
    west.core.pull(east.core);
    west.purge();
    undelete(NURSES, nurses);
    settle(List.of(east, west));

    assertThat(west.values(NURSES, "member")).containsExactlyInAnyOrder(BOB, nobody);
    assertThat(west.values(NURSES, "description")).containsExactly("Nights");
    assertSameEntries();
    int changes = west.core.journal().size();
    settle(List.of(east, west));
    assertThat(west.core.journal()).as("it asks only once").hasSize(changes);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 4));
  }

  /** The east never purges. */
  @ParameterizedTest
  @MethodSource("seeds")
  void serversThatPurgeAtRandomEndLikeOneThatDoesNot(long seed) throws Exception {
    Random random = new Random(seed);
    List<String> names = List.of(ANN, BOB, NURSES);
    long[] ids = names.stream().mapToLong(dn -> east.entry(dn).id()).toArray();
    try (WritableStore north = new WritableStore(folder, 3, east)) {
      List<WritableStore> servers = List.of(east, west, north);
      for (int step = 0; step < 120; step++) {
        servers.forEach(each -> each.core.pass(1000));
        WritableStore server = servers.get(random.nextInt(3));
        int which = random.nextInt(3);
        String dn = names.get(which);
        String member = ": member|member: " + (dn.equals(NURSES) ? "uid=nobody,o=h" : dn);
        switch (random.nextInt(12)) {
          case 0, 1 -> server.code(delete(dn));
          case 2, 3, 4 -> server.undelete(dn, ids[which]).join();
          case 5 -> server.code(modify(dn, "replace: description|description: " + step));
          case 6 -> server.code(modify(NURSES, (random.nextBoolean() ? "add" : "delete") + member));
          case 7 -> server.directory.tidy();
          case 8 -> servers.get(1 + random.nextInt(2)).purge();
          default -> server.core.pull(servers.get(which).core);
        }
      }
      settle(servers);
      for (int i = 0; i < ids.length; i++) {
        if (east.entry(names.get(i)) == null) {
          undelete(names.get(i), ids[i]);
        }
      }
      settle(servers);

      for (WritableStore server : List.of(west, north)) {
        assertThat(digests(server)).isEqualTo(digests(east));
        assertThat(server.values(NURSES, "member")).isEqualTo(east.values(NURSES, "member"));
      }
    }
  }

  /** A request is made in the first round, seen in the second and answered in the third. */
  private static void settle(List<WritableStore> servers) throws Exception {
    for (int round = 0; round < 4; round++) {
      for (WritableStore server : servers) {
        servers.forEach(other -> server.core.pull(other.core));
        server.writer.chores().returningMembers.askForReturned();
        server.writer.chores().returningMembers.takeOverStalled();
      }
    }
  }

  private void exchangeAndTidy() {
    exchange();
    east.directory.tidy();
    west.directory.tidy();
  }

  /** Of the members that it is given first, those that are no entries stay as names. */
  private long deleteGroup(int entries, int size) {
    List<String> members = IntStream.range(0, size).mapToObj(i -> "ou=m" + i + ",o=h").toList();
    members.stream()
        .limit(entries)
        .map(dn -> east.start(WritableStore.unit(dn)))
        .toList()
        .forEach(add -> assertThat(add.join().saved()).isTrue());
    long nurses = east.entry(NURSES).id();
    save(
        east,
        modify(NURSES, "add: member|member: " + String.join("|member: ", members)),
        delete(NURSES));
    east.directory.tidy();
    return nurses;
  }

  private void purgeInTheWest(long id) {
    exchange();
    west.purge();
    assertThat(Tombstone.of(west.directory, id)).isNull();
  }

  private void undelete(String dn, long id) {
    passOnBoth(1000);
    assertThat(east.undelete(dn, id).join().saved()).isTrue();
  }

  private void deliver(boolean inBulk) {
    if (inBulk) {
      List<Change> lacking = new ArrayList<>(east.core.journal());
      Set<Stamp> held = west.core.journal().stream().map(Change::stamp).collect(Collectors.toSet());
      lacking.removeIf(change -> held.contains(change.stamp()));
      Blocks.apply(west.directory, lacking, 1);
    } else {
      west.core.pull(east.core);
    }
  }

  private void assertSameEntries() {
    assertThat(digests(west)).isEqualTo(digests(east));
    east.directory.tidy();
    west.directory.tidy();
    assertThat(digests(west)).isEqualTo(digests(east));
  }

  private static Map<Long, Long> digests(WritableStore server) {
    Map<Long, Long> digests = new HashMap<>();
    EntryDigests.scan(
        server.directory, 0, Long.MAX_VALUE - 1, (id, hash) -> digests.put(id, hash) == null);
    return digests;
  }
}
