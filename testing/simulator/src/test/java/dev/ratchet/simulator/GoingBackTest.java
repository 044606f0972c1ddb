package dev.ratchet.simulator;

import static dev.ratchet.simulator.Story.Setting.FEW_LAYERS;
import static dev.ratchet.simulator.Story.Setting.SHORT_RETENTION;
import static dev.ratchet.simulator.Story.Setting.SMALL_POOLS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.identity.LostPools;
import dev.ratchet.replication.ledger.Claims;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Outage;
import dev.ratchet.replication.ledger.PoolRange;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a cluster still knows after each way in which all of its servers can go back to Monday. */
class GoingBackTest {
  private static final int POOLS = Tuning.DEFAULT.poolCount();
  private static final List<PoolRange> RANGES = PoolRange.all(POOLS);

  enum Way {
    REOPEN,
    BACKUP_ON_EVERY_SERVER,
    WHOLE_RESTORE
  }

  private Story story;
  private final Map<Machine, DiskImage> monday = new LinkedHashMap<>();

  @ParameterizedTest
  @EnumSource
  void noPoolThatTuesdayCouldClaimIsClaimedAgain(Way way) {
    begin(Story.of(3, SMALL_POOLS));
    BitSet tuesday = claims("A").takenAndNext(3 * Claims.WINDOW_POOLS, RANGES);

    goBack(way);

    assertThat(claims("B").lacking(tuesday, 0, POOLS)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void norOneThatTheHostsHaveNoted(Way way) {
    begin(Story.of(3));
    BitSet noted = new BitSet();
    noted.set(500_000, 520_000);
    monday.keySet().forEach(machine -> machine.notedPools().or(noted));

    goBack(way);

    assertThat(claims("B").lacking(noted, 0, POOLS)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aSecondReturnToMondayHasAnotherNameAndAnotherWindow(Way way) {
    begin(Story.of(3));
    Timeline original = Timeline.of(ledger("A"));
    goBack(way);
    Timeline first = Timeline.of(ledger("A"));
    int[] window = claims("A").window(RANGES.getFirst());

    goBack(way);

    assertThat(List.of(original, first, Timeline.of(ledger("A")))).doesNotHaveDuplicates();
    BitSet next = claims("A").takenAndNext(Claims.WINDOW_POOLS, RANGES);
    assertThat(IntStream.of(window).filter(next::get)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void allServersAgreeOnTheWindowAndSkipTheMarginOnce(Way way) {
    begin(Story.of(7));

    goBack(way);

    assertThat(monday.keySet().stream().map(it -> it.replica().ledger().claims().windowStart()))
        .containsOnly(claims("A").windowStart());
    assertThat(claims("A").takenAndNext(0, RANGES).cardinality() - claims("A").count())
        .isBetween(3 * Claims.WINDOW_POOLS, 5 * Claims.WINDOW_POOLS);
    assertThat(claims("A").count()).as("what ends standing reserves").isLessThan(POOLS / 100);
  }

  @ParameterizedTest
  @EnumSource
  void aServerThatWasRemovedBeforeMondayStaysOut(Way way) {
    story = Story.of(4);
    story.server("D").crash();
    story.server("A").declareGone("s3");
    story.seconds(2);
    List.of("A", "B", "C").forEach(it -> monday.put(story.server(it), story.snapshot(it)));

    goBack(way);
    story.server("D").start();

    assertThat(story.staysAtGate("D")).isTrue();
  }

  @Test
  void theMarginGrowsWithTheAgeOfTheDisk() {
    story = Story.of(3);
    long now = story.server("A").replica().timeMillis();
    long week = 7 * 86_400_000L;
    int weeklyRevertsOfAFleet = 1050;

    BitSet lost = LostPools.after(ledger("A"), new BitSet(), POOLS, now + 52 * week);

    assertThat(lost.cardinality())
        .isBetween(Claims.WINDOW_POOLS + 52 * weeklyRevertsOfAFleet, POOLS / 5);
  }

  @Test
  void dozensOfReopensLeaveNumbersToGiveOut() {
    begin(Story.of(2));
    for (int i = 0; i < 48; i++) {
      begin(story);
      goBack(Way.REOPEN);
    }

    assertThat(claims("A").firstFree(POOLS, RANGES).length).isGreaterThan(POOLS * 9 / 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovedServerBringsItsWritesBackOnceItIsReadmitted(boolean toldOfItsRemoval) {
    begin(Story.of(3));
    story.network("BC");
    story.seconds(5);
    Fact write = story.save("B");
    List.of("B", "C").forEach(server -> story.server(server).crash());
    story.cluster.heal();
    story.revert("A", monday.get(story.server("A")));
    List.of("s1", "s2").forEach(story.server("A")::declareGone);
    story.cluster.launch("site0", new DiskImage());
    reopen(List.of(story.server("A"), story.server("D")));

    if (toldOfItsRemoval) {
      story.server("B").start();
      story.seconds(5);
      assertThat(story.status("B").nextStep()).contains("readmit");
    }
    story.server("A").readmit("s1");
    story.server("B").start();

    story.until(() -> story.shows("A", write) && story.shows("B", write));
  }

  @ParameterizedTest
  @EnumSource(names = {"REOPEN", "BACKUP_ON_EVERY_SERVER"})
  void soDoesOneThatWasAwayAndCannotRuleOutARevert(Way way) {
    begin(Story.of(2));
    story.until(story.cluster.launch("site0", new DiskImage())::serving);
    story.seconds(3);
    Fact write = story.save("C");
    story.server("C").crash();
    story.server("C").distrustDisk();

    goBack(way);
    story.server("C").start();

    story.until(() -> story.shows("A", write) && story.shows("C", write));
  }

  /** A known issue. */
  @Test
  void butNotOnceBothHistoriesHaveDroppedTheirLayers() {
    begin(Story.of(2, SHORT_RETENTION, FEW_LAYERS));
    story.until(story.cluster.launch("site0", new DiskImage())::serving);
    writeUntilTrimmed("C");
    story.server("C").crash();
    story.cluster.envelope.acceptLoss();
    goBack(Way.REOPEN);
    writeUntilTrimmed("A");

    story.server("C").start();

    assertThat(story.staysAtGate("C")).isTrue();
  }

  private void writeUntilTrimmed(String server) {
    story.seconds(4);
    for (int i = 0; i < 10; i++) {
      story.save(server);
    }
    story.seconds(8);
  }

  @Test
  void onlyAStartThatFindsNoServerRunningIsAnOutage() {
    begin(Story.of(3));
    monday.forEach((machine, disk) -> {
      story.cluster.revert(machine, disk);
      story.settle();
    });
    assertThat(Outage.in(ledger("A"))).isEqualTo(new Outage(0, 0));

    monday.keySet().forEach(Machine::losePower);
    story.seconds(5);
    story.settle();
    Outage outage = Outage.in(ledger("A"));
    story.restart("A");
    story.settle();

    assertThat(outage.untilMillis() - outage.fromMillis()).isBetween(5000L, 10_000L);
    assertThat(Outage.in(ledger("A"))).isEqualTo(outage);
  }

  private void begin(Story begun) {
    story = begun;
    story.cluster.living().forEach(machine -> monday.put(machine, machine.snapshotDisk()));
  }

  private void goBack(Way way) {
    switch (way) {
      case REOPEN -> {
        monday.forEach(story.cluster::revert);
        reopen(List.copyOf(monday.keySet()));
      }
      case BACKUP_ON_EVERY_SERVER ->
          monday.forEach(
              (machine, disk) -> story.cluster.restore(machine, disk.asBackup(), "a backup"));
      case WHOLE_RESTORE ->
          RestoreHistoriesTest.restoreWhole(
              story,
              monday.get(story.server("A")),
              "ABCDEFG".substring(0, monday.size()),
              story.cluster.world.random);
    }
    story.until(() -> monday.keySet().stream().allMatch(Machine::serving));
    story.seconds(2);
  }

  private void reopen(List<Machine> machines) {
    story.seconds(5);
    machines.forEach(Machine::reopen);
    story.until(() -> machines.stream().allMatch(Machine::serving));
  }

  private Ledger ledger(String server) {
    return story.server(server).replica().ledger();
  }

  private Claims claims(String server) {
    return ledger(server).claims();
  }
}
