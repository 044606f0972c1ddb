package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.world.Conditions;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A cut of a quick WAN catches a write of E, whose journal has behind it a change that has crossed.
 * So E can meet no new floor until its site saves alone. K and M gather, and O, Q and S are the
 * panel.
 */
class CaughtWriteHistoriesTest {
  private final Story story = Story.inSites(20, 2);
  private final List<Machine> site = story.cluster.site("site0");
  private final List<SimRequest> reads = new ArrayList<>();

  CaughtWriteHistoriesTest() {
    story.cluster.world.wires.lengthenWan(3 * MILLISECOND - Conditions.CALM.wanDelay());
    story.seconds(4);
    story.save("G");
    readEverywhereFor(300);
    story.server("E").pause();
    SimRequest crossing = story.send("G", SimEdit.Kind.MODIFY);
    story.seconds(0.002);
    story.cluster.sendPastLeases(story.server("E"), SimEdit.Kind.MODIFY);
    story.server("E").resume();
    Fact crossed = crossing.journaled(story.cluster.world.facts);
    List<Machine> abroad = story.cluster.site("site1");
    story.until(() -> abroad.stream().anyMatch(it -> it.held().get(crossed.index())));
    site.forEach(from -> abroad.forEach(to -> story.cluster.world.wires.cut(from, to)));
    story.until(() -> story.shows("G", crossed));
    story.seconds(0.001);
    assertThat(story.shows("E", crossed)).isFalse();
    reads.clear();
  }

  @Test
  void itAnswersAfterAStallThatOutlastsItsLease() {
    story.server("E").pause();
    readEverywhereFor(25);
    story.server("E").resume();
    assertThatReadsGoOn();
  }

  @Test
  void itAnswersWhenItsSiteChoosesAnotherPanel() {
    readEverywhereFor(100);
    story.server("Q").crash();
    assertThatReadsGoOn();
  }

  private void assertThatReadsGoOn() {
    readEverywhereFor(700);
    story.seconds(0.05);
    assertThat(reads).allMatch(SimRequest::succeeded);
    story.settle();
  }

  private void readEverywhereFor(int millis) {
    for (int passed = 0; passed < millis; passed += 5) {
      site.stream()
          .filter(Machine::serving)
          .forEach(server -> reads.add(story.cluster.send(server, new SimSession(), null, 0)));
      story.seconds(0.005);
    }
  }
}
