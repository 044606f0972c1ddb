package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Photos from the site BDF take five seconds to cross the WAN. */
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

  @Test
  void aWriterThatIsSilentForAMomentStopsNoReads() {
    List<String> site = List.of("B", "D", "F");
    for (String loader : site) {
      for (String writer : site) {
        Story story = Story.inSites(6, 2);
        List<SimRequest> requests = load(story, site, loader, writer);
        for (int step = 0; step < 100; step++) {
          if (step == 50) {
            story.server(writer).pause();
          } else if (step == 61) {
            story.server(writer).resume();
          }
          site.forEach(server -> requests.add(story.send(server, null)));
          story.seconds(0.01);
        }
        story.until(() -> requests.stream().allMatch(SimRequest::answered));

        assertThat(requests.stream().filter(request -> !request.succeeded()).count())
            .as("requests that fail, with photos at %s and a write at %s", loader, writer)
            .isZero();
      }
    }
  }

  @Test
  void aSmallWriteWaitsForAboutOnePhotoAndNotForAll() {
    List<String> site = List.of("B", "D", "F");
    for (String loader : site) {
      Story story = Story.inSites(6, 2);
      List<SimRequest> photos = load(story, site, loader, "D");
      for (String writer : site) {
        assertThat(story.timeToSave(writer)).isLessThan(500 * MILLISECOND);
      }
      story.seconds(7);
      assertThat(photos).allMatch(SimRequest::succeeded);
    }
  }

  @Test
  void aPauseBehindPhotosStopsNoReads() {
    List<String> site = List.of("B", "D", "F");
    for (String paused : site) {
      Story story = Story.inSites(6, 2);
      List<SimRequest> requests = load(story, site, "D", "B");
      for (int step = 0; step < 200; step++) {
        if (step == 20) {
          story.server(paused).pause();
        } else if (step == 30) {
          story.server(paused).resume();
        }
        requests.add(story.send(site.get(step % 3), SimEdit.Kind.MODIFY));
        site.forEach(server -> requests.add(story.send(server, null)));
        story.seconds(0.02);
      }
      story.until(() -> requests.stream().allMatch(SimRequest::answered));

      assertThat(requests.stream().filter(request -> !request.succeeded()).count()).isZero();
    }
  }

  @Test
  void aFastLineCarriesManyPhotosInEachRoundTrip() {
    Story story = Story.inSites(4, 2);
    story.seconds(3);
    List<SimRequest> photos = new ArrayList<>();
    while (photos.size() < 300) {
      photos.add(
          story.cluster.send(story.server("D"), new SimSession(), SimEdit.Kind.MODIFY, 50_000));
    }
    story.seconds(1);

    assertThat(photos).allMatch(SimRequest::succeeded);
  }

  @Test
  void aRefreshThatIsHeldUpOnAWorkingLineFails() {
    Story story = Story.inSites(4, 2);
    story.seconds(3);
    story.cluster.world.wires.slowWan(1000);
    story.cluster.send(story.server("A"), new SimSession(), SimEdit.Kind.MODIFY, 8_000_000);
    story.send("C", SimEdit.Kind.MODIFY);
    story.seconds(0.1);
    List<Boolean> answers = new ArrayList<>();
    List.of("B", "D").forEach(server -> story.server(server).replica().refresh(answers::add));
    story.seconds(4);

    assertThat(answers).containsExactly(false, false);
  }

  private static void overtake(List<String> site, String loader, String writer, int idleSeconds) {
    Story story = Story.inSites(2 * site.size(), 2);
    List<SimRequest> requests = load(story, site, loader, writer);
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

  private static List<SimRequest> load(
      Story story, List<String> site, String loader, String writer) {
    story.seconds(3);
    site.forEach(story::warm);
    story.cluster.world.wires.slowWan(1000);
    List<SimRequest> requests = new ArrayList<>();
    requests.add(story.send(writer, SimEdit.Kind.MODIFY));
    for (int i = 0; i < 25; i++) {
      requests.add(
          story.cluster.send(story.server(loader), new SimSession(), SimEdit.Kind.MODIFY, 200_000));
    }
    return requests;
  }
}
