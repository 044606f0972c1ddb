package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Photos from the site BDF take five seconds to cross the WAN. Nothing fails. */
class SlowLineHistoriesTest {
  @Test
  void aSmallWriteThatOvertakesPhotosStopsNoReads() {
    for (List<String> site : List.of(List.of("B", "D"), List.of("B", "D", "F"))) {
      for (String loader : site) {
        for (String writer : site) {
          overtake(site, loader, writer, 0);
          overtake(site, loader, writer, 1);
        }
      }
    }
  }

  private static void overtake(List<String> site, String loader, String writer, int idleSeconds) {
    Story story = Story.inSites(2 * site.size(), 2);
    story.seconds(3);
    site.forEach(story::warm);
    story.cluster.world.wires.slowWan(1000);
    List<SimRequest> requests = new ArrayList<>();
    requests.add(story.send(writer, SimEdit.Kind.MODIFY));
    for (int i = 0; i < 25; i++) {
      requests.add(
          story.cluster.send(story.server(loader), new SimSession(), SimEdit.Kind.MODIFY, 200_000));
    }

    while (!requests.stream().allMatch(SimRequest::answered)) {
      story.seconds(idleSeconds);
      List<SimRequest> reads = site.stream().map(server -> story.send(server, null)).toList();
      story.cluster.run(300 * MILLISECOND);
      assertThat(reads)
          .as("photos at %s, a write at %s in %s, idle for %d s", loader, writer, site, idleSeconds)
          .allMatch(SimRequest::succeeded);
    }
    assertThat(requests).allMatch(SimRequest::succeeded);
    story.settle();
  }
}
