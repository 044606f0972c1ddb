package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.port.ReplicaStatus.State;
import dev.ratchet.simulator.Story.Setting;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Who is in a site, and which part of it goes on. */
class MemberHistoriesTest {
  private static Story rested(Story story) {
    story.seconds(10);
    return story;
  }

  @Test
  void aMateAtItsGateIsNotOfferedForRemoval() {
    Story story = rested(Story.of(3));
    story.server("C").crash();
    story.revert("B", story.snapshot("B"));

    assertThat(story.staysAtGate("B")).isTrue();
    assertThat(story.status("A").inSite().refusal()).endsWith("ratchet remove s2");
  }

  @Test
  void theSmallSideOfASplitRefusesAndNamesTheCommand() {
    Story story = rested(Story.of(5));
    story.warm("E");
    story.network("ABC DE");
    story.seconds(1);
    Fact write = story.save("A");

    assertThat(story.read("E").succeeded()).isFalse();
    assertThat(story.attempt("D").succeeded()).isFalse();
    assertThat(story.members("B")).isEqualTo("ABC");
    assertThat(story.status("E").inSite().refusal()).endsWith("ratchet remove s0 s1 s2");
    story.settle();
    assertThat(story.shows("E", write)).isTrue();
    assertThat(story.members("E")).isEqualTo("ABCDE");
    assertThat(story.status("E").inSite().refusal()).isEmpty();
  }

  @Test
  void aServerThatReachesNobodyRefusesUntilAnOperatorWaivesItsLeases() {
    Story story = rested(Story.of(3));
    story.warm("C");
    story.cluster.isolate(List.of(story.server("C")));
    Fact write = story.save("A");
    story.seconds(0.001);
    assertThat(story.read("C").succeeded()).isFalse();
    story.seconds(60);
    assertThat(story.read("C").succeeded()).isFalse();

    story.server("C").replica().operator().openForReads();
    story.seconds(0.1);
    assertThat(story.read("C").succeeded()).isTrue();
    assertThat(story.attempt("C").outcome()).isEqualTo(Outcome.NO_WITNESS);
    assertThat(story.status("C").state()).isEqualTo(State.READ_ONLY);
    assertThat(story.server("C").replica().isOpenedForReads()).isTrue();
    story.settle();
    assertThat(story.shows("C", write)).isTrue();
    assertThat(story.status("C").state()).isEqualTo(State.SERVING);
    assertThat(story.server("C").ignoresLeases()).isFalse();
  }

  @Test
  void halfOfASiteGoesOnWithinFiveSeconds() {
    for (int size : List.of(2, 4, 8)) {
      for (int half = 0; half < 3; half++) {
        loseHalf(size, half, Machine::crash);
        loseHalf(size, half, Machine::pause);
      }
    }
  }

  /** The older half has the site's WAN link, and every second server leaves none a witness. */
  private static void loseHalf(int size, int half, Consumer<Machine> loss) {
    Story story = Story.inSites(6, 3);
    while (story.cluster.site("site0").size() < size) {
      story.cluster.launch("site0", new DiskImage());
      story.settle();
    }
    rested(story);
    List<Machine> site = story.cluster.site("site0");
    List<Machine> survivors = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      if (half == 2 ? i % 2 == 0 : (i < size / 2) == (half == 0)) {
        loss.accept(site.get(i));
      } else {
        survivors.add(site.get(i));
      }
    }
    long began = story.cluster.now();
    while (!survivors.isEmpty()) {
      Machine next = survivors.getLast();
      SimRequest write = story.cluster.send(next, new SimSession(), SimEdit.Kind.MODIFY, 0);
      story.until(write::answered);
      if (write.succeeded()) {
        survivors.removeLast();
      }
      assertThat(story.cluster.now() - began).as("%d, half %d", size, half).isLessThan(5 * SECOND);
    }
    story.settle();
  }

  @Test
  void ofTwoHalvesThatBothReachTheVotersOnlyOneGoesOn() {
    Story story = rested(Story.inSites(12, 3));
    List.of("A", "G").forEach(story::warm);
    story.network("ADBCEFHIKL GJBCEFHIKL");
    story.seconds(5);

    List<String> saving =
        Stream.of("A", "G").filter(server -> story.attempt(server).succeeded()).toList();
    List<String> reading =
        Stream.of("A", "G").filter(server -> story.read(server).succeeded()).toList();
    assertThat(saving).hasSize(1).isEqualTo(reading);
    story.settle();
  }

  @Test
  void aHalfThatReachesNoVotersRefuses() {
    Story story = rested(Story.inSites(12, 3));
    story.cluster.isolate(List.of(story.server("G"), story.server("J")));
    story.seconds(5);
    story.save("A");
    story.seconds(0.001);
    assertThat(story.read("G").succeeded()).isFalse();
    story.settle();
  }

  @Test
  void withItsWanDownASiteSurvivesAThirdAndAnOperatorReopensTheRest() {
    Story story = rested(Story.inSites(18, 3));
    story.cluster.isolate(story.cluster.site("site0"));
    story.seconds(8);
    List.of("M", "P").forEach(server -> story.server(server).dieForGood());
    story.save("A");
    story.seconds(5);
    assertThat(story.members("A")).isEqualTo("ADGJ");

    List.of("G", "J").forEach(server -> story.server(server).dieForGood());
    story.seconds(5);
    assertThat(story.read("A").succeeded()).isFalse();
    assertThat(story.status("D").inSite().refusal()).endsWith("ratchet remove s6 s9");
    List.of("s6", "s9").forEach(story.server("D")::declareGone);
    assertThat(story.read("A").succeeded()).isTrue();
    story.save("D");
    story.settle();
  }

  @Test
  void theLastServerOfAllAnswersOnceTheOthersAreRemoved() {
    Story story = rested(Story.of(3));
    Fact write = story.save("B");
    loseAndRemoveAllButA(story);

    assertThat(story.read("A").succeeded()).isTrue();
    assertThat(story.shows("A", write)).isTrue();
    assertThat(story.status("A").inSite().refusal()).isEmpty();
  }

  @Test
  void ifItHoldsAWriteThatItCannotShowItSaysWhatReopensIt() {
    Story story = rested(Story.of(3));
    story.warm("B");
    List.of("B", "C").forEach(witness -> story.stall("A", witness));
    Fact write = story.save("B");
    loseAndRemoveAllButA(story);

    assertThat(story.read("A").succeeded()).isFalse();
    assertThat(story.status("A").inSite().refusal()).endsWith("ratchet open-for-reads");
    story.cluster.launch("site0", new DiskImage());
    story.settle();
    assertThat(story.shows("A", write)).isTrue();
  }

  private static void loseAndRemoveAllButA(Story story) {
    List.of("B", "C").forEach(server -> story.server(server).dieForGood());
    story.seconds(4);
    story.server("A").declareGone("s2");
    story.seconds(1);
    assertThat(story.status("A").inSite().refusal()).endsWith("ratchet remove s1");
    story.server("A").declareGone("s1");
    story.seconds(1);
  }

  @Test
  void revertingOneOfTwoStopsNoReads() {
    Story story = rested(Story.inSites(6, 3));
    for (List<String> pair : List.of(List.of("A", "D"), List.of("D", "A"))) {
      DiskImage snapshot = story.snapshot(pair.getFirst());
      story.server(pair.getFirst()).crash();
      List<SimRequest> reads = keepReading(story, pair.getLast(), 3);
      story.revert(pair.getFirst(), snapshot);
      reads.addAll(keepReading(story, pair.getLast(), 3));
      story.settle();
      assertThat(reads).allMatch(SimRequest::succeeded);
    }
  }

  @Test
  void aMateThatReturnsDuringACutStopsNoReads() {
    Story story = rested(Story.inSites(6, 3));
    story.server("D").crash();
    story.seconds(70);
    story.cluster.isolate(story.cluster.site("site0"));
    story.seconds(8);
    story.server("D").start();
    List<SimRequest> reads = keepReading(story, "A", 20);
    story.seconds(0.1);
    assertThat(reads).allMatch(SimRequest::succeeded);
    story.settle();
  }

  @Test
  void aSitesOnlyServerAnswersThroughACutAndIsNotReplacedWhileItIsFrozen() {
    Story story = rested(Story.inSites(5, 3));
    story.cluster.isolate(List.of(story.server("C")));
    assertThat(keepReading(story, "C", 10)).allMatch(SimRequest::succeeded);
    story.settle();

    story.server("C").pause();
    story.cluster.launch("site2", story.snapshot("A"));
    story.seconds(10);
    assertThat(story.attempt("F").succeeded()).isFalse();
    story.server("C").resume();
    assertThat(story.read("C").succeeded()).isTrue();
    story.settle();
    assertThat(story.members("F")).isEqualTo("CF");
  }

  @Test
  void aMemberThatWasReplacedWhileItWasFrozenCatchesUpFirst() {
    Story story = rested(Story.inSites(6, 3));
    story.warm("D");
    story.server("D").pause();
    story.server("D").setApplyRate(20);
    story.seconds(4);
    assertThat(story.members("A")).isEqualTo("A");
    Fact write = story.save("A");
    story.seconds(0.001);
    story.server("D").resume();
    assertThat(story.read("D").succeeded()).isTrue();
    assertThat(story.shows("D", write)).isTrue();
    story.settle();
  }

  @Test
  void eitherOfTheOnlyTwoServersReadsAloneUntilAThirdJoins() {
    Story story = rested(Story.of(2));
    story.server("B").crash();
    assertThat(keepReading(story, "A", 5)).allMatch(SimRequest::succeeded);
    story.settle();

    story.cluster.launch("site1", new DiskImage());
    story.settle();
    rested(story);
    story.network("BC");
    story.seconds(5);
    story.save("B");
    story.seconds(0.001);
    assertThat(story.read("A").succeeded()).isFalse();
    story.settle();
  }

  @Test
  void discardedClonesTakeNoQuorumAwayAndCostNothingOnceTheyHaveExpired() {
    Story story = rested(Story.of(3, Setting.SHORT_EXPIRY).withClones(8));
    assertThat(story.members("K")).isEqualTo("ABC");
    story.warm("K");
    Fact write = story.save("A");
    assertThat(story.shows("K", write)).isTrue();

    story.cluster.site("site0").subList(3, 11).forEach(Machine::pause);
    assertThat(story.timeToSave("A")).isLessThan(150 * MILLISECOND);
    story.seconds(30);
    assertThat(story.status("B").servers()).hasSize(3);
    long dials = story.server("B").dials();
    story.server("B").pause();
    story.seconds(0.4);
    story.server("B").resume();
    long began = story.cluster.now();
    assertThat(story.read("B").succeeded()).isTrue();
    assertThat(story.cluster.now() - began).isLessThan(5 * MILLISECOND);
    story.seconds(10);
    assertThat(story.server("B").dials() - dials).isLessThan(3);
  }

  @Test
  void clonesBeyondACutSaveNothingSoTheirExpiryLosesNothing() {
    Story story = rested(Story.of(3, Setting.SHORT_EXPIRY).withClones(3));
    story.network("ABC DEF");
    story.seconds(20);
    assertThat(story.attempt("E").succeeded()).isFalse();
    assertThat(story.status("A").servers()).hasSize(3);

    story.network("ABCE DF");
    story.revert("E", story.snapshot("A"));
    story.until(story.server("E")::serving);
    story.save("E");
    story.settle();
  }

  @Test
  void aCloneThatIsItsSitesOnlyMemberNeverExpires() {
    Story story = Story.of(3, Setting.SHORT_EXPIRY);
    story.cluster.launch("site1", story.snapshot("A"));
    story.settle();
    story.network("ABC D");
    story.cluster.launch("site1", new DiskImage());
    story.network("ABCE D");
    story.seconds(30);
    assertThat(story.status("A").servers()).anyMatch(entry -> entry.address().equals("s3"));
    assertThat(story.status("E").waitingFor()).containsExactly("s3");
    story.settle();
  }

  @Test
  void aMemberThatOnlyOneOtherCannotHearStaysAndAnswers() {
    Story story = rested(Story.of(3));
    story.network("AB BC");
    story.seconds(10);
    assertThat(story.members("B")).isEqualTo("ABC");
    for (String server : List.of("A", "B", "C", "A", "C")) {
      assertThat(story.timeToSave(server)).isLessThan(20 * MILLISECOND);
    }
    story.settle();
  }

  @Test
  void aNewListCountsOnlyOnceTheOldLeasesHaveRunOut() {
    Story story = rested(Story.of(6, Setting.LONG_LEASES));
    List<Machine> away = Stream.of("D", "E", "F").map(story::server).toList();
    away.forEach(Machine::pause);
    story.until(() -> story.members("C").equals("ABC"));
    story.seconds(4);
    story.network("ABDEF AC");
    story.seconds(2.5);
    story.warm("C");
    story.stall("A", "C");
    away.forEach(Machine::resume);
    story.until(() -> story.members("B").equals("ABCDEF"));
    SimRequest write = story.send("B", SimEdit.Kind.MODIFY);
    keepReading(story, "C", 2);
    assertThat(write.succeeded()).isTrue();
    story.settle();
  }

  @Test
  void aRestartedMemberHonoursTheLeasesOfItsLastRun() {
    Story story = rested(Story.of(3, Setting.LONG_LEASES));
    story.network("AB BC");
    story.seconds(5);
    story.warm("C");
    story.stall("B", "C");
    story.stall("C", "B");
    story.server("B").losePower();
    story.server("B").start();
    story.until(story.server("B")::serving);
    SimRequest write = story.send("A", SimEdit.Kind.MODIFY);
    keepReading(story, "C", 2);
    assertThat(write.succeeded()).isTrue();
    story.settle();
  }

  @Test
  void aServerShowsTheSettlementBeforeItGoesByTheNewList() {
    Story story = rested(Story.inSites(9, 3));
    story.server("D").setApplyRate(1);
    List<Fact> writes = Stream.generate(() -> story.save("A")).limit(15).toList();
    story.server("G").crash();
    story.until(() -> story.members("D").equals("AD"));
    story.server("A").crash();
    story.until(() -> story.members("D").equals("D"));
    keepReading(story, "D", 1);
    story.server("D").setApplyRate(1000);
    story.seconds(30);
    assertThat(story.read("D").succeeded()).isTrue();
    assertThat(writes).allMatch(write -> story.shows("D", write));
  }

  /** The last write is common under a list of one, which has come and gone while G was away. */
  @Test
  void aServerThatMissedAWholeListCountsNoLeaseOfThoseThatSawIt() {
    Story story = rested(Story.inSites(9, 3));
    story.server("D").setApplyRate(1);
    // Each fills a batch, so D's store lags for a minute and is never silent as a hung one is.
    for (int i = 0; i < 60; i++) {
      SimRequest large =
          story.cluster.send(story.server("A"), new SimSession(), SimEdit.Kind.MODIFY, 1 << 20);
      story.until(large::succeeded);
    }
    story.seconds(1);
    story.network("ABCDEFHI G");
    story.until(() -> story.members("A").equals("AD"));
    story.server("D").pause();
    story.until(() -> story.members("A").equals("A"));
    story.save("A");
    story.server("D").resume();
    story.until(() -> story.members("D").equals("AD") && story.members("A").equals("AD"));
    story.seconds(1);
    story.server("G").setRoom(Room.NEARLY_FULL);
    story.seconds(1);
    story.cluster.heal();

    assertThat(keepReading(story, "G", 3)).noneMatch(SimRequest::succeeded);
  }

  /** C's answer to an ask from before it left the list reaches B only after B's next ask. */
  @Test
  void aGrantFromBeforeAMemberLeftAndReturnedAnswersNoLaterAsk() {
    Story story = rested(Story.of(3));
    story.warm("B");
    story.server("C").pause();
    story.until(() -> story.members("B").equals("AB"));
    story.seconds(0.1);
    story.stall("C", "B");
    story.server("C").resume();
    story.until(() -> story.members("B").equals("ABC"));
    story.seconds(0.1);
    story.stall("A", "B");
    story.stall("B", "C");
    Fact write = story.save("A");
    story.seconds(0.001);
    SimRequest read = story.send("B", null);
    story.seconds(0.01);
    story.cluster.heal();
    story.stall("A", "B");
    story.stall("B", "C");
    story.seconds(0.1);
    assertThat(read.answered()).isFalse();

    story.cluster.heal();
    story.until(read::answered);
    assertThat(read.succeeded()).isTrue();
    assertThat(story.shows("B", write)).isTrue();
    story.settle();
  }

  /** C opens in the middle of a turn's changes, the last of which lists its remote witnesses. */
  @Test
  void aMembersFirstFloorHasAllThatItsGateFetched() {
    Story story = rested(Story.inSites(3, 2));
    DiskImage snapshot = story.snapshot("C");
    story.server("A").setRoom(Room.NEARLY_FULL);
    story.until(() -> story.members("C").equals("C"));
    Fact write = story.save("C");
    story.revert("C", snapshot);
    // A site's only member would otherwise open on the turn at which it is a second old.
    story.server("C").pause();
    story.seconds(1);
    story.server("C").resume();
    story.server("C").setApplyRate(20);
    story.seconds(0.2);
    story.server("A").setRoom(Room.PLENTY);
    story.server("A").setApplyRate(3);

    keepReading(story, "A", 3);
    story.server("A").setApplyRate(1000);
    story.seconds(10);
    assertThat(story.read("A").succeeded()).isTrue();
    assertThat(story.shows("A", write)).isTrue();
  }

  /** The voters are A to E. C helps AD to drop GJ, forgets that, and then meets GJ. */
  @Test
  void aVoterThatMayHaveForgottenOneRescueJoinsNoOther() {
    Story story = rested(Story.inSites(12, 3));
    DiskImage snapshot = story.snapshot("C");
    story.network("ADC GJ BEFHIKL");
    story.until(() -> story.members("A").equals("AD"));
    story.seconds(8);
    story.save("A");
    story.server("C").crash();
    story.network("AD GJBCEFHIKL");
    story.cluster.restore(story.server("C"), snapshot, "an old disk");
    story.until(story.server("C")::serving);
    story.seconds(5);

    assertThat(story.read("G").succeeded()).isFalse();
    story.settle();
  }

  @Test
  void aVoterWhoseGateHeardTheOthersJoinsARescueAtOnce() {
    Story story = rested(Story.inSites(3, 2));
    story.restart("B");
    story.until(story.server("B")::serving);
    story.server("C").dieForGood();

    story.until(() -> story.members("A").equals("A"));
    assertThat(story.read("A").succeeded()).isTrue();
  }

  @Test
  void aNewSiteGetsItsListWhileAVoterIsDeadAndAnotherHasRestarted() {
    Story story = rested(Story.of(3));
    story.server("C").dieForGood();
    story.restart("B");
    story.until(story.server("B")::serving);
    story.cluster.launch("site1", new DiskImage());

    story.until(story.server("D")::serving);
    assertThat(story.read("D").succeeded()).isTrue();
  }

  @Test
  void aNewCloneThatLagsHoldsUpNoWrite() {
    Story story = rested(Story.of(3));
    Machine clone = story.cluster.launch("site0", story.snapshot("A"));
    story.until(clone::serving);
    story.warm("D");
    clone.setApplyRate(5);

    assertThat(story.timeToSave("A")).isLessThan(10 * MILLISECOND);
    assertThat(story.read("D").succeeded()).isTrue();
    story.settle();
  }

  private static List<SimRequest> keepReading(Story story, String server, double seconds) {
    List<SimRequest> reads = new ArrayList<>();
    for (double left = seconds; left > 0; left -= 0.005) {
      reads.add(story.send(server, null));
      story.seconds(0.005);
    }
    return reads;
  }
}
