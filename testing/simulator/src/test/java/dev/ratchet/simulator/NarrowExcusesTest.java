package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.Mutant.Patch;
import dev.ratchet.simulator.check.ServiceGoesOn;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** The simulated operator does not come to the aid of a server that is stuck for no good reason. */
class NarrowExcusesTest extends BrokenRules {
  @TestFactory
  List<DynamicTest> needlessWaits() {
    return List.of(
        rule(
            "a suspect waits only for those that it needs",
            ServiceGoesOn.NAME,
            "NarrowExcusesTest.aRevertedServerOpensWithoutADeadBystander",
            new Patch("GateRule", "requireAnotherSite();", "requireAll(others(_ -> true));")),
        rule(
            "a server with a wrong clock takes the cluster's time",
            ServiceGoesOn.NAME,
            "NarrowExcusesTest.oneWrongClockStopsNoWrite",
            new Patch(
                "ClusterClock",
                "return time != null;",
                "return time != null && Math.abs(millis() - host.timeMillis()) < 1000;")));
  }

  @Test
  void aRevertedServerOpensWithoutADeadBystander() {
    Story story = Story.of(7);
    String needed = "A" + story.witnesses("A") + story.voters("A");
    String bystander =
        Stream.of("G", "F", "E", "D", "C", "B")
            .filter(server -> !needed.contains(server))
            .findFirst()
            .orElseThrow();
    story.server(bystander).dieForGood();
    story.settle();
    story.revert("A", story.snapshot("A"));
    story.settle();
    assertThat(story.server("A").serving()).isTrue();
  }

  @Test
  void oneWrongClockStopsNoWrite() {
    Story story = Story.of(3);
    story.server("A").setClockError(86_400_000);
    story.settle();
    assertThat(story.server("A").serving()).isTrue();
  }
}
