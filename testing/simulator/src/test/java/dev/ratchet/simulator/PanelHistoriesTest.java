package dev.ratchet.simulator;

import static dev.ratchet.replication.port.Timing.SLEW_PERCENT;
import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Short leases in a site of twelve. F and G gather, and H, I and J are the panel. */
class PanelHistoriesTest {
  private static final List<String> PANEL = List.of("H", "I", "J");

  private final Story story = Story.of(12);

  PanelHistoriesTest() {
    story.seconds(4);
    story.cluster.living().forEach(it -> story.warm(Story.letter(it.address())));
  }

  @Test
  void noFrozenServerButTheRootHoldsUpAWriteForLongerThanAShortLease() {
    for (String frozen : List.of("L", "F", "G", "H", "J")) {
      List.of("C", frozen).forEach(story::warm);
      story.server(frozen).pause();
      assertThat(saveWhileReadingAt("C")).as(frozen).isLessThan(20 * MILLISECOND);
      story.server(frozen).resume();
      story.seconds(1);
    }
    story.settle();
  }

  @Test
  void theLogNamesAServerThatIsLate() {
    long before = story.notices("C", Notice.SITE_WHOLE);
    story.server("L").pause();
    story.save("C");
    story.seconds(0.1);
    assertThat(story.notices("C", Notice.SITE_WHOLE)).isEqualTo(before + 1);
    assertThat(story.serversIn("C", Notice.SITE_WHOLE)).containsExactly("L");
  }

  @Test
  void aServerThatGoesOnAskingWhileItsStoreStandsStillLosesItsLeases() {
    story.server("L").hangStore(300 * MILLISECOND);
    assertThat(saveWhileReadingAt("L")).isLessThan(30 * MILLISECOND);
    story.settle();
  }

  @Test
  void aServerThatIsLeftOutAsksOnlyThePanel() {
    story.server("L").slowSyncs(100 * MILLISECOND);
    saveWhileReadingAt("L");
    readFor("L", 100);
    assertThat(story.server("L").replica().isLeftOut()).isTrue();
    List<Machine> asked = new ArrayList<>();
    story.cluster.world.wires.tap((from, to, message, _) -> {
      if (from.equals(story.server("L")) && message instanceof Message.LeaseAsk) {
        asked.add(to);
      }
    });

    assertThat(readFor("L", 100).subList(0, 95)).allMatch(SimRequest::succeeded);

    assertThat(asked.removeAll(PANEL.stream().map(story::server).toList())).isTrue();
    assertThat(asked).as("one renewal of each referral at most").doesNotHaveDuplicates();
  }

  @Test
  void aServerThatHearsOneOfThePanelTurnsToTheMembers() {
    story.server("L").setApplyRate(2);
    List.of("H", "I").forEach(member -> story.stall("L", member));
    assertThat(readFor("L", 22)).isNotEmpty();
    saveWhileReadingAt("L");
    story.settle();
  }

  @Test
  void readsAndWritesGoOnWhenTheWholePanelFreezes() {
    PANEL.forEach(member -> story.server(member).pause());
    List<SimRequest> reads = readFor("C", 30);
    assertThat(reads).allMatch(SimRequest::succeeded);
    assertThat(saveWhileReadingAt("C")).isLessThan(200 * MILLISECOND);
    assertThat(story.timeToSave("C")).isLessThan(10 * MILLISECOND);
    story.settle();
  }

  @Test
  void aPanelWhoseStoresStandStillHoldsUpWritesNoLongerThanAnyLateServer() {
    for (int phase = 0; phase < 5; phase++) {
      readFor("C", 1025);
      PANEL.forEach(member -> story.server(member).hangStore(400 * MILLISECOND));
      assertThat(saveWhileReadingAt("C"))
          .as("the promised wait, and the write itself")
          .isLessThan((200 + 5) * MILLISECOND);
    }
    story.settle();
  }

  @Test
  void aPanelThatIsCutOffWithAReaderIsOutwaited() {
    story.seconds(1);
    story.warm("L");
    story.cluster.isolate(List.of("H", "I", "J", "L").stream().map(story::server).toList());
    saveWhileReadingAt("L");
    story.settle();
  }

  @Test
  void aLeaseThatReplacesAReferralDoesNotInheritItsLength() {
    story.seconds(1);
    story.warm("L");
    PANEL.forEach(member -> story.stall("L", member));
    readFor("L", 30);
    story.cluster.isolate(List.of(story.server("L")));
    saveWhileReadingAt("L");
    story.settle();
  }

  @Test
  void aShortLeaseOnTheSlowestClockEndsBeforeItsHoldOnTheFastest() {
    PANEL.forEach(member -> story.server(member).slewClocks(SLEW_PERCENT));
    story.server("L").slewClocks(-SLEW_PERCENT);
    story.seconds(1);
    story.warm("L");
    story.cluster.isolate(List.of(story.server("L")));
    story.save("C");
    story.seconds(0.0001);
    assertThat(story.read("L").succeeded()).isFalse();
  }

  @Test
  void aShortPauseThatOnlyTheWallClockShowsEndsAShortLease() {
    story.server("L").setApplyRate(2);
    story.warm("L");
    story.server("L").pause();
    story.save("C");
    story.seconds(0.0001);
    story.server("L").resumeHidden(true);
    assertThat(story.read("L").succeeded()).isTrue();
    story.settle();
  }

  private List<SimRequest> readFor(String server, int millis) {
    List<SimRequest> reads = new ArrayList<>();
    for (int i = 0; i < millis; i++) {
      reads.add(story.send(server, null));
      story.seconds(0.001);
    }
    return reads;
  }

  /** The reads go on afterwards, for the checkers to judge. */
  private long saveWhileReadingAt(String server) {
    long began = story.cluster.now();
    SimRequest write = story.send("C", SimEdit.Kind.MODIFY);
    while (!write.answered()) {
      readFor(server, 1);
    }
    long took = story.cluster.now() - began;
    assertThat(write.succeeded()).isTrue();
    readFor(server, 50);
    return took;
  }
}
