package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Hang;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What clients with no session token see within one site. */
class LeaseHistoriesTest {
  private static final long PROMPT = 10 * MILLISECOND;

  private final Story story = Story.of(5);

  LeaseHistoriesTest() {
    story.seconds(4);
  }

  @Test
  void aSlowServerNeverAnswersWithoutASavedWrite() {
    story.server("C").setApplyRate(4);
    int delayed = 0;
    for (int i = 0; i < 5; i++) {
      story.warm("C");
      delayed += story.timeToSave("A") > PROMPT ? 1 : 0;
      assertThat(story.read("C").succeeded()).isTrue();
    }
    assertThat(delayed).isEqualTo(1);
    story.settle();
  }

  @Test
  void aServerThatIsLeftOutAsksNoMateTwiceForOneRead() {
    Story large = Story.of(12);
    large.server("C").slowSyncs(300 * MILLISECOND);
    writeAtAAndReadAt(large, "C");
    AtomicInteger asks = new AtomicInteger();
    large.cluster.world.wires.tap((from, _, message, _) -> {
      if (from.equals(large.server("C")) && message instanceof Message.LeaseAsk) {
        asks.incrementAndGet();
      }
    });
    int mates = 11;

    for (int i = 0; i < 50; i++) {
      assertThat(large.read("C").succeeded()).isTrue();
    }
    assertThat(asks).hasValueBetween(50, 50 * mates);

    asks.set(0);
    List<SimRequest> together = Stream.generate(() -> large.send("C", null)).limit(50).toList();
    large.until(() -> together.stream().allMatch(SimRequest::succeeded));
    assertThat(asks).as("reads that come together share their asks").hasValueBetween(1, mates);
  }

  @Test
  void aServerThatIsLeftOutTakesNoWordOfAMateWhosePauseWasHidden() {
    Story site = Story.of(6);
    site.seconds(4);
    site.warm("D");
    site.server("D").pause();
    List.of("C", "D").forEach(slow -> site.server(slow).setApplyRate(1));
    site.save("A");
    site.seconds(0.001);
    SimRequest read = site.send("C", null);
    site.seconds(0.1);
    site.server("D").resumeHidden(false);
    site.until(read::answered);
    assertThat(read.succeeded()).isTrue();
  }

  @Test
  void aServerWithNoClientsFindsThatItIsBehind() {
    story.server("C").setRoom(Room.NEARLY_FULL);
    story.seconds(10);
    story.save("A");
    story.seconds(2);
    assertThat(story.status("C").inSite().behind()).isTrue();
    story.settle();
    assertThat(story.status("C").inSite().behind()).isFalse();
  }

  @Test
  void aServerWithNoClientsFindsThatItsStoreIsBehind() {
    story.server("C").hangStore(5000 * MILLISECOND);
    story.save("A");
    story.seconds(1.5);
    assertThat(story.status("C").inSite().behind()).isTrue();
  }

  @Test
  void serversThatAreLeftOutDoNotGoByEachOthersWord() {
    Story large = Story.of(9);
    for (String slow : List.of("C", "E", "H")) {
      large.server(slow).setApplyRate(4);
    }
    for (int i = 0; i < 40; i++) {
      writeAtAAndReadAt(large, "C", "E", "H");
    }
    large.settle();
  }

  @Test
  void membersThatStallByTurnsAreNotAllLeftOutBesideIdleClones() {
    Story site = Story.of(3).withClones(5);
    site.seconds(15);
    List<String> members = List.of("A", "B", "C");
    for (int turn = 0; turn < 200; turn++) {
      Machine stalled = site.server(members.get(turn % 3));
      stalled.pause();
      for (int i = 0; i < 8; i++) {
        site.send(members.get((turn + 1) % 3), SimEdit.Kind.MODIFY);
        site.seconds(0.004);
      }
      stalled.resume();
    }

    for (String member : members) {
      assertThat(site.notices(member, Notice.SITE_APART)).isZero();
      site.warm(member);
      assertThat(site.send(member, null).succeeded()).as("it answers under its leases").isTrue();
    }
  }

  private static void writeAtAAndReadAt(Story story, String... readers) {
    Stream.of(readers).forEach(story::warm);
    story.save("A");
    List<SimRequest> reads = Stream.of(readers).map(at -> story.send(at, null)).toList();
    story.until(() -> reads.stream().allMatch(SimRequest::answered));
    assertThat(reads).allMatch(SimRequest::succeeded);
  }

  @Test
  void aReaderThatIsLeftOutIsWaitedForUntilItsLeaseEnds() {
    story.server("C").setApplyRate(2);
    story.warm("C");
    assertCShowsAWriteOfAWhileReadThroughout();
    story.settle();
  }

  @Test
  void aFrozenServerDelaysWritesOnceAndReadsNever() {
    story.warm("B");
    story.warm("C");
    story.server("C").pause();
    SimRequest write = story.send("B", SimEdit.Kind.MODIFY);
    long began = story.cluster.now();
    while (!write.answered()) {
      assertThat(story.send("B", null).succeeded()).isTrue();
      story.seconds(0.001);
    }
    assertThat(story.cluster.now() - began).isBetween(10 * MILLISECOND, 20 * MILLISECOND);
    for (int i = 0; i < 100; i++) {
      assertThat(story.timeToSave("B")).isLessThan(PROMPT);
      story.seconds(0.1);
      story.server("C").resume();
    }
    story.settle();
  }

  @Test
  void aReaderAndAWriterThatGiveUpOnEachOtherAnswerNothingStale() {
    story.server("C").setApplyRate(4);
    story.warm("C");
    story.warm("A");
    story.stall("C", "A");
    for (int i = 0; i < 15; i++) {
      story.warm("C");
    }
    story.seconds(0.1);
    Fact write = story.save("A");

    assertThat(story.read("C").succeeded()).isTrue();
    assertThat(story.shows("C", write)).isTrue();
    story.settle();
  }

  @Test
  void theRestOfTheSiteVouchesForAWriterThatAReaderCannotHear() {
    story.server("C").setApplyRate(2);
    story.warm("C");
    story.stall("A", "C");
    story.stall("C", "A");
    for (int i = 0; i < 3; i++) {
      assertCShowsAWriteOfAWhileReadThroughout();
    }
    story.settle();
  }

  @Test
  void aWriterThatWasLongSilentWaitsOutTheLeasesGrantedInItsPlace() {
    story.server("C").setApplyRate(2);
    story.network("ABDE BCDE");
    story.save("A");
    for (int i = 0; i < 1000; i++) {
      story.warm("C");
    }
    assertCShowsAWriteOfAWhileReadThroughout();
    story.settle();
  }

  @Test
  void aWriterThatHearsLessThanHalfOfItsSiteWaitsLonger() {
    partForAMoment(List.of("A", "B"), List.of("C", "D", "E"));
    assertCShowsAWriteOfAWhileReadThroughout();
    story.settle();
  }

  @Test
  void aReaderThatHearsLessThanHalfOfItsSiteWaitsLonger() {
    partForAMoment(List.of("A", "B", "E"), List.of("C", "D"));
    assertCShowsAWriteOfAWhileReadThroughout();
    story.settle();
  }

  @Test
  void aLateHelloOfADeadRunDoesNotEndTheWait() {
    story.server("C").crash();
    story.seconds(0.005);
    story.cluster.world.wires.delayNext(story.server("C"), story.server("A"), 3000 * MILLISECOND);
    long helloAt = story.cluster.now() + 3000 * MILLISECOND;
    story.server("C").start();
    story.seconds(0.01);
    story.restart("C");
    story.until(story.server("C")::serving);
    while (story.cluster.now() < helloAt - 20 * MILLISECOND) {
      story.warm("C");
    }
    story.server("C").setApplyRate(2);
    story.warm("A");
    story.stall("A", "C");
    assertCShowsAWriteOfAWhileReadThroughout();
    story.settle();
  }

  private void partForAMoment(List<String> some, List<String> others) {
    story.warm("A");
    story.warm("C");
    for (String one : some) {
      for (String other : others) {
        story.stall(one, other);
        story.stall(other, one);
      }
    }
    story.cluster.world.scheduler.after(300 * MILLISECOND, story.cluster::heal);
  }

  /** The reads keep C's leases renewed until the write is saved. */
  private void assertCShowsAWriteOfAWhileReadThroughout() {
    SimRequest write = story.send("A", SimEdit.Kind.MODIFY);
    while (!write.answered()) {
      story.send("C", null);
      story.seconds(0.002);
    }
    assertThat(write.succeeded()).isTrue();
    assertThat(story.read("C").succeeded()).isTrue();
    assertThat(story.shows("C", write.fact())).isTrue();
  }

  /** D is sound, and gets its leases. It still hears its witnesses, and so keeps them for 3 s. */
  @Test
  void aServerThatCanShowNothingHoldsReadsBackWhileItsSiteGoesOnSaving() {
    Story site = Story.of(7);
    site.seconds(4);
    List.of("C", "E").forEach(witness -> site.stall("D", witness));
    site.seconds(1);
    Fact write = site.save("A");

    SimRequest read = site.send("D", null);
    site.seconds(0.6);
    assertThat(site.witnesses("D")).isEqualTo("CE");
    assertThat(site.server("D").held().get(write.index())).isTrue();
    assertThat(site.shows("D", write)).isFalse();
    assertThat(read.answered()).isFalse();
    site.settle();
  }

  @Test
  void aServerWhoseJournalHangsHoldsReadsBackUntilItIsCured() {
    story.network("ABD CE");
    story.until(() -> story.members("D").equals("ABD"));
    // Or its new witnesses would count at once.
    story.server("D").hang(Hang.JOURNAL);
    story.seconds(1);
    story.save("A");

    assertThat(story.status("D").witnessInReach()).isFalse();
    SimRequest read = story.send("D", null);
    story.seconds(0.6);
    assertThat(read.answered()).isFalse();
    story.server("D").cure();
    story.seconds(0.5);
    assertThat(read.succeeded()).isTrue();
    story.settle();
  }

  @Test
  void aCloneThatIsSlowAtItsGateHoldsUpNoRead() {
    story.warm("B");
    story.cluster.launch("site0", story.snapshot("A"));
    story.until(() -> story.hasLink("B", "F"));
    story.server("F").pause();
    for (int i = 0; i < 200; i++) {
      SimRequest read = story.send("B", null);
      story.seconds(0.003);
      assertThat(read.succeeded()).isTrue();
    }
    story.settle();
  }

  @Test
  void aClosedConnectionEndsTheWait() {
    story.warm("A");
    story.server("C").crash();
    assertThat(story.timeToSave("A")).isLessThan(PROMPT);
    story.settle();
  }

  @Test
  void aThawedServerCatchesUpBeforeItAnswers() {
    for (double seconds : List.of(0.0, 2.0, 10.0)) {
      freezeAndSave(seconds);
      story.server("C").resume();
      assertThat(story.read("C").succeeded()).isTrue();
      story.seconds(5);
    }
    story.settle();
  }

  @Test
  void aPauseThatOnlyTheWallClockShowsEndsTheLeases() {
    freezeAndSave(1);
    story.server("C").resumeHidden(true);
    assertThat(story.read("C").succeeded()).isTrue();
    story.settle();
  }

  @Test
  void aHiddenPauseLeavesAServerStaleForOneLeaseAtMost() {
    story.server("C").setApplyRate(1);
    Fact write = freezeAndSave(1);
    story.server("C").resumeHidden(false);
    story.seconds(0.125);

    assertThat(story.read("C").succeeded()).isTrue();
    assertThat(story.shows("C", write)).isTrue();
    story.settle();
  }

  @Test
  void aThawedServerShowsTheWritesOfOneThatHasDiedSince() {
    story.server("C").setApplyRate(1);
    freezeAndSave(0);
    story.server("A").crash();
    story.server("C").resume();

    assertThat(story.read("C").succeeded()).isTrue();
    story.settle();
  }

  @Test
  void aThawedServerShowsTheWritesOfOneThatHasRestartedSince() {
    story.server("C").setApplyRate(4);
    freezeAndSave(0);
    story.restart("A");
    story.until(story.server("A")::serving);
    story.server("C").resume();
    for (int i = 0; i < 100; i++) {
      story.send("C", null);
      story.seconds(0.01);
    }
    assertThat(story.read("C").succeeded()).isTrue();
    story.settle();
  }

  @Test
  void aLateDialThatReplacesALinkDoesNotEndTheWait() {
    story.server("C").crash();
    story.seconds(0.005);
    story.stall("A", "C");
    story.seconds(0.05);
    long redialAt = story.cluster.now() + 465 * MILLISECOND;
    story.cluster.heal();
    story.server("C").start();
    story.until(story.server("C")::serving);
    while (story.cluster.now() < redialAt - 30 * MILLISECOND) {
      story.warm("C");
    }
    story.server("C").setApplyRate(1);
    Fact write = story.save("A");
    story.seconds(0.001);

    assertThat(story.read("C").succeeded()).isTrue();
    assertThat(story.shows("C", write)).isTrue();
    story.settle();
  }

  @Test
  void aServerThatWasLeftOutShowsTheWritesOfOneThatHasRestartedSince() {
    story.server("C").setApplyRate(1);
    story.warm("C");
    Fact write = story.save("A");
    story.restart("A");
    story.seconds(0.005);

    story.read("C");
    story.server("C").setApplyRate(1000);
    story.seconds(5);
    assertThat(story.read("C").succeeded()).isTrue();
    assertThat(story.shows("C", write)).isTrue();
    story.settle();
  }

  @Test
  void theGraceAfterASplitEndsForAServerThatCannotCatchUp() {
    story.network("ABE CD");
    for (int i = 0; i < 20; i++) {
      story.warm("D");
      story.seconds(0.1);
    }
    story.save("A");
    story.network("ABE AD CD");
    story.stall("D", "C");
    story.until(() -> story.hasLink("D", "A"));
    story.network("ABE AD");
    for (int i = 0; i < 12; i++) {
      story.send("D", null);
      story.seconds(0.1);
    }
    assertThat(story.status("D").witnessInReach()).isFalse();

    SimRequest read = story.send("D", null);
    story.seconds(0.1);
    assertThat(read.answered()).isFalse();
    story.settle();
  }

  /** C hears only A, so nobody stands in. Its full disk tells A that it need not wait for C. */
  @Test
  void aServerWithAFullDiskDoesNotExcuseAWriterThatIsBack() {
    story.network("AC ABDE");
    story.seconds(3);
    story.warm("C");
    story.server("A").crash();
    story.send("C", null);
    story.server("C").setRoom(Room.NEARLY_FULL);
    story.server("A").start();
    story.until(story.server("A")::serving);

    List<SimRequest> writes = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      if (i % 20 == 0) {
        writes.add(story.send("A", SimEdit.Kind.MODIFY));
      }
      story.send("C", null);
      story.seconds(0.004);
    }
    assertThat(writes).anyMatch(SimRequest::succeeded);
    story.settle();
  }

  private Fact freezeAndSave(double seconds) {
    story.warm("C");
    story.server("C").pause();
    story.seconds(seconds);
    Fact write = story.save("A");
    story.seconds(0.001);
    return write;
  }
}
