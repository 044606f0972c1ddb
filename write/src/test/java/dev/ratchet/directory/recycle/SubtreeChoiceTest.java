package dev.ratchet.directory.recycle;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.person;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin.Item;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.request.WriteOptions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which entries an undelete of a subtree brings back, and under which names. */
class SubtreeChoiceTest extends TwoStores {
  private static final WriteOptions TREE = new WriteOptions(null, false, false, false, true);
  private static final String ICU = "ou=icu,o=h";
  private static final String LEAVER = "uid=leaver," + ICU;
  private static final String TEAM = "ou=team," + ICU;

  private long icu;

  @BeforeEach
  void start() throws Exception {
    icu = east.entry(ICU).id();
    east.save(person(LEAVER), delete(LEAVER));
    east.core.pass(60_000);
  }

  @Test
  void aSecondUndeleteLeavesTheLeaversAlone() {
    deleteTree();
    undelete(plan());
    assertThat(east.entry(ANN)).isNotNull();

    assertThat(new SubtreeChoice(east.directory, icu, null).isFound()).isTrue();
    assertThat(plan()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesThatWereMadeOneByOneNeedATime(boolean unitToo) {
    east.save(person(LEAVER), delete(LEAVER));
    pass();
    east.save(delete(ANN), delete(BOB));
    if (unitToo) {
      east.save(delete(ICU));
    }
    assertThat(plan()).isEmpty();
    List<Item> listed = new SubtreeChoice(east.directory, icu, null).undecided();
    assertThat(listed).hasSize(unitToo ? 5 : 4);

    Instant since = Instant.ofEpochMilli(listed.get(unitToo ? 2 : 1).deletedMillis());
    undelete(new SubtreeChoice(east.directory, icu, since).choice().items());
    assertThat(east.entry(ANN)).isNotNull();
    assertThat(east.entry(BOB)).isNotNull();
    assertThat(east.entry(LEAVER)).isNull();
    assertThat(plan()).isEmpty();
  }

  @Test
  void aTreeDeleteJustBeforeIsAnotherOne() {
    east.save(unit(TEAM), person("uid=a," + TEAM), person("uid=b," + TEAM));
    assertThat(east.start(delete(TEAM), TREE).join().saved()).isTrue();
    deleteTree();
    assertThat(plan()).extracting(item -> item.dn().toString()).containsOnly(ICU, ANN, BOB);
  }

  @Test
  void theLastTreeDeleteBelowALiveEntryIsUndone() {
    east.save(unit(TEAM), person("uid=a," + TEAM));
    assertThat(east.start(delete(TEAM), TREE).join().saved()).isTrue();
    assertThat(plan()).extracting(item -> item.dn().toString()).containsOnly(TEAM, "uid=a," + TEAM);
  }

  @Test
  void aLeaverWhomAnotherServerDeletedMeanwhileStaysDeleted() {
    west.core.pull(east.core);
    west.save(delete(ANN));
    deleteTree();
    east.core.pull(west.core);
    assertThat(plan()).extracting(item -> item.dn().toString()).containsOnly(ICU, BOB);
  }

  @Test
  void theStepsOfALargeTreeDeleteGoWithTheChangeThatFinishedThem() {
    east.save(unit(TEAM), person("uid=a," + TEAM), person("uid=b," + TEAM));
    deleteInOneChange("uid=a," + TEAM, "uid=b," + TEAM);
    deleteInOneChange(TEAM);
    deleteInOneChange(ANN, BOB);
    deleteInOneChange(ICU);
    assertThat(plan()).extracting(item -> item.dn().toString()).containsOnly(ICU, ANN, BOB);
  }

  @Test
  void anotherServersStepThatComesAfterTheUndeleteCanBeUndoneToo() {
    long ann = east.entry(ANN).id();
    Stamp tree = east.entry(ANN).nameStamp();
    Op step =
        new Op.Delete(
            ann, EntryId.BASE, new Stamp(1, System.currentTimeMillis(), tree.origin(), 1));
    for (int server = 0; server < 2; server++) {
      pass();
      east.core.originate(step);
      undelete(List.of(new RecycleBin(east.directory).get(ann)));
    }
    assertThat(east.entry(ANN)).isNotNull();
  }

  @Test
  void aStepOfARequestThatFailedLongBeforeIsNotGuessed() {
    deleteInOneChange(ANN, BOB);
    assertThat(new SubtreeChoice(east.directory, icu, null).undecided()).isNotEmpty();
    east.core.pass(3_600_000);
    deleteInOneChange(ICU);
    assertThat(new SubtreeChoice(east.directory, icu, null).undecided()).isNotEmpty();
  }

  @Test
  void oneThatWasCutShortIsFinished() {
    deleteTree();
    List<Item> whole = plan();
    undelete(whole.subList(0, 2));
    assertThat(plan()).containsExactly(whole.getLast());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losersComeBackAsLosersWithTheirChildren(boolean deletedByAnEarlierRelease) {
    List<String> names = List.of("uid=a," + ICU, "uid=b," + ICU, TEAM);
    west.core.pass(60_000);
    west.save(person(names.get(0)), unit(TEAM), person("uid=west," + TEAM));
    pass();
    east.save(person(names.get(0)), person(names.get(1)), unit(TEAM), person("uid=east," + TEAM));
    pass();
    west.save(person(names.get(1)));
    east.core.pull(west.core);
    List<String> before = shown();
    assertThat(before).filteredOn(line -> line.contains("CNF:")).hasSize(4);
    long holder = east.entry(names.get(1)).id();

    if (deletedByAnEarlierRelease) {
      pass();
      east.core.originate(deletesWithoutMarks(icu).toArray(Op[]::new));
    } else {
      deleteTree();
    }
    assertThat(new RecycleBin(east.directory).lastHolder(Dn.of(names.get(1))).id())
        .isEqualTo(holder);
    undelete(plan());
    assertThat(shown()).containsExactlyInAnyOrderElementsOf(before);
  }

  @Test
  void aLoserDoesNotGetTheNameOfAWinnerWhoLeftEarlier() {
    String twin = "uid=twin," + ICU;
    west.save(person(twin));
    east.save(person(twin));
    east.core.pull(west.core);
    east.save(delete(twin));
    east.core.pass(60_000);
    List<String> before = shown();

    deleteTree();
    undelete(plan());
    assertThat(east.entry(twin)).isNull();
    assertThat(shown()).containsExactlyInAnyOrderElementsOf(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"one by one", "with the tree", "by an earlier release"})
  void aLoserThatComesBackAloneIsStillALoser(String deleted) {
    String twin = "uid=twin," + ICU;
    west.save(person(twin));
    Entry loser = west.entry(twin);
    east.save(person(twin));
    east.core.pull(west.core);
    String marked = east.directory.get(loser.id()).dn().toString();
    assertThat(marked).contains("CNF:");
    pass();
    switch (deleted) {
      case "one by one" -> east.save(delete(marked), delete(twin));
      case "with the tree" -> deleteTree();
      default -> east.core.originate(deletesWithoutMarks(icu).toArray(Op[]::new));
    }
    if (east.entry(ICU) == null) {
      undelete(plan().subList(0, 1));
    }

    undelete(List.of(new RecycleBin(east.directory).withUuid(loser.uuid().toString())));
    assertThat(east.entry(twin)).isNull();
    assertThat(east.entry(marked).conflicted()).isTrue();
  }

  @Test
  void anEarlierHolderOfANameIsNoLoser() {
    RecycleBin.Item first = new RecycleBin(east.directory).lastHolder(Dn.of(LEAVER));
    east.save(person(LEAVER), delete(LEAVER));

    assertThat(new RecycleBin(east.directory).withUuid(first.uuid().toString()).dn())
        .hasToString(LEAVER);
  }

  @Test
  void norIsOneThatAnotherServerDeletedTooAfterItsSuccessorCame() {
    String uuid = east.entry(BOB).uuid().toString();
    west.core.pass(60_000);
    east.save(delete(BOB));
    pass();
    east.save(person(BOB));
    pass();
    west.save(delete(BOB));
    east.core.pull(west.core);
    pass();
    east.save(delete(BOB));

    assertThat(new RecycleBin(east.directory).withUuid(uuid).dn()).hasToString(BOB);
  }

  @Test
  void norIsAnOrphanWhoseRivalHadAnotherParent() {
    String other = "ou=other," + ICU;
    east.save(unit(TEAM), unit(other));
    west.core.pull(east.core);
    long team = east.entry(TEAM).id();
    west.save(person("uid=o," + TEAM), person("uid=o," + other));
    long orphan = west.entry("uid=o," + TEAM).id();
    east.save(delete(TEAM), delete(other));
    east.core.pull(west.core);
    assertThat(east.directory.get(orphan).conflicted()).isTrue();
    east.save(delete(east.directory.get(orphan).dn().toString()));

    undelete(List.of(new RecycleBin(east.directory).get(team)));
    undelete(List.of(new RecycleBin(east.directory).get(orphan)));
    assertThat(east.entry("uid=o," + TEAM)).isNotNull();
  }

  private List<Op> deletesWithoutMarks(long top) {
    List<Op> ops = new ArrayList<>();
    for (long id : east.directory.children(top, Integer.MAX_VALUE)) {
      ops.addAll(deletesWithoutMarks(id));
    }
    ops.add(new Op.Delete(top, EntryId.BASE));
    return ops;
  }

  private void deleteInOneChange(String... dns) {
    east.core.originate(
        Stream.of(dns)
            .map(dn -> new Op.Delete(east.entry(dn).id(), EntryId.BASE))
            .toArray(Op[]::new));
  }

  private void pass() {
    east.core.pass(1000);
    west.core.pass(1000);
  }

  private void deleteTree() {
    pass();
    assertThat(east.start(delete(ICU), TREE).join().saved()).isTrue();
    pass();
  }

  private List<Item> plan() {
    return new SubtreeChoice(east.directory, icu, null).choice().items();
  }

  private void undelete(List<Item> items) {
    for (Item item : items) {
      assertThat(east.undelete(item.dn().toString(), item.id()).join().message()).isEmpty();
    }
  }

  private List<String> shown() {
    return below(icu);
  }

  private List<String> below(long parent) {
    List<String> lines = new ArrayList<>();
    for (long id : east.directory.children(parent, Integer.MAX_VALUE)) {
      Entry entry = east.directory.get(id);
      lines.add(entry.dn() + " " + entry.uuid());
      lines.addAll(below(id));
    }
    return lines;
  }
}
