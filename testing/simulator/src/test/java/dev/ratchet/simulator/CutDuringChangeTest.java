package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.Story.Setting;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site whose servers have all opened goes on, at whatever instant its WAN then fails. */
class CutDuringChangeTest {
  private static final List<Integer> MILLIS_TO_THE_CUT = List.of(0, 20, 130, 300);

  @ParameterizedTest
  @CsvSource({"3,3", "4,2", "6,3", "6,2", "9,3"})
  void afterTheFounding(int servers, int sites) {
    sweep(() -> {
      Story story = Story.unstarted(servers, sites);
      story.cluster.living().forEach(Machine::start);
      return story;
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6})
  void afterServersJoinAndBecomeVoters(int servers) {
    sweep(() -> {
      Story story = Story.inSites(servers, 3);
      List.of("site0", "site1").forEach(site -> story.cluster.launch(site, new DiskImage()));
      return story;
    });
  }

  @ParameterizedTest
  @CsvSource({"6,0.1", "6,1", "6,5", "9,3.1"})
  void afterAMemberReturns(int servers, double secondsAway) {
    sweep(() -> {
      Story story = Story.inSites(servers, 3, Setting.IMPATIENT_VOTERS);
      List<Machine> away = List.of(story.server("D"), story.server("B"));
      away.forEach(Machine::crash);
      story.seconds(secondsAway);
      away.forEach(Machine::start);
      return story;
    });
  }

  private static void sweep(Supplier<Story> change) {
    for (String name : List.of("site0", "site1")) {
      for (int millis : MILLIS_TO_THE_CUT) {
        Story story = change.get();
        List<Machine> site = story.cluster.site(name);
        story.until(() -> site.stream().allMatch(Machine::serving));
        story.seconds(millis / 1000.0);
        story.cluster.isolate(site);
        story.seconds(7);

        for (Machine server : site) {
          // A site's only server has no witness in a cut.
          SimEdit.Kind kind = site.size() > 1 ? SimEdit.Kind.MODIFY : null;
          SimRequest request = story.cluster.send(server, new SimSession(), kind, 0);
          story.until(request::answered);
          assertThat(request.succeeded())
              .as("%s, cut after %d ms: %s", server, millis, Cluster.status(server).inSite())
              .isTrue();
        }
      }
    }
  }
}
