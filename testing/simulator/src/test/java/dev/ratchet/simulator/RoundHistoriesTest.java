package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.wire.Message;
import dev.ratchet.simulator.Story.Setting;
import dev.ratchet.simulator.world.Conditions;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rounds in which a site learns what all of it shows. */
class RoundHistoriesTest {
  @Test
  void aClientThatMovesAboutNeverSeesAnotherSitesWriteUndone() {
    Story story = Story.inSites(10, 2);
    story.seconds(10);
    story.server("E").setApplyRate(50);
    List<Machine> site = story.cluster.site("site0");
    for (int step = 0; step < 400; step++) {
      if (step % 20 == 0) {
        story.send("B", SimEdit.Kind.MODIFY);
      }
      SimRequest read = story.cluster.readAll(site.get(step % site.size()));
      story.until(read::answered);
      assertThat(read.succeeded()).isTrue();
      story.seconds(0.001);
    }
    story.settle();
  }

  /** The larger site has short leases. */
  @ParameterizedTest
  @CsvSource({"3, C, 0.05, 0.1", "5, E, 0.002, 0.015"})
  void onlyAReadThatANewChangeHasTouchedWaitsForTheSite(
      int servers, String frozen, double held, double rest) {
    Story story = Story.of(servers);
    story.seconds(4);
    List.of("B", frozen).forEach(story::warm);
    story.server(frozen).pause();
    Fact write = story.strand("A");
    assertThat(story.shows("B", write)).isTrue();

    SimRequest touched = story.cluster.readAll(story.server("B"));
    assertThat(story.send("B", null).succeeded()).isTrue();
    story.seconds(held);
    assertThat(touched.answered()).isFalse();
    story.seconds(rest);
    assertThat(touched.succeeded()).isTrue();
    story.settle();
  }

  @Test
  void aFrozenGathererDelaysWritesOnceAndReadsNever() {
    Story story = Story.of(7);
    story.seconds(4);
    List.of("A", "D").forEach(story::warm);
    story.server("A").pause();
    SimRequest write = story.send("D", SimEdit.Kind.MODIFY);
    long began = story.cluster.now();
    while (!write.answered()) {
      assertThat(story.send("D", null).succeeded()).isTrue();
      story.seconds(0.001);
    }
    assertThat(story.cluster.now() - began).isLessThan(200 * MILLISECOND);
    story.seconds(0.5);
    assertThat(story.timeToSave("D")).isLessThan(10 * MILLISECOND);
    story.settle();
  }

  @Test
  void aSiteOfWritersReportsToTwoServers() {
    Story story = Story.of(23);
    story.seconds(10);
    Set<Machine> reportedTo = new HashSet<>();
    story.cluster.world.wires.tap((_, to, message, _) -> {
      if (message instanceof Message.Report) {
        reportedTo.add(to);
      }
    });
    List<SimRequest> writes = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      for (Machine writer : story.cluster.living()) {
        writes.add(story.cluster.send(writer, new SimSession(), SimEdit.Kind.MODIFY, 0));
      }
      story.seconds(0.008);
    }
    story.seconds(0.1);
    assertThat(writes).allMatch(SimRequest::succeeded);
    assertThat(reportedTo).hasSize(2);
  }

  @Test
  void aWanCutUnderLoadFailsNoReadThatItsWritesHaveNotTouched() {
    for (List<Setting> settings : List.of(List.<Setting>of(), List.of(Setting.STRICT))) {
      for (int size : List.of(2, 3, 7)) {
        for (int cutAt = 100; cutAt < 104; cutAt++) {
          cutUnderLoad(
              Story.inSites(2 * size, 2, settings.toArray(Setting[]::new)),
              cutAt,
              settings.isEmpty());
        }
      }
    }
  }

  /** Across so short a way, a server is named a laggard before its wait counts as a standstill. */
  @Test
  void aCutOfAQuickWanUnderLoadHoldsUpNoReadThatItsWritesHaveNotTouched() {
    Story story = Story.inSites(10, 2);
    story.cluster.world.wires.lengthenWan(MILLISECOND - Conditions.CALM.wanDelay());
    List<Machine> site = story.cluster.site("site0");
    Random writers = new Random(1);
    for (int cut = 0; cut < 5; cut++) {
      story.seconds(4);
      List<SimRequest> reads = new ArrayList<>();
      for (int step = 0; step < 800; step++) {
        if (step == 240) {
          story.cluster.isolate(site);
        }
        if (step < 260) {
          Machine writer = site.get(writers.nextInt(site.size()));
          story.cluster.send(writer, new SimSession(), SimEdit.Kind.MODIFY, 0);
        }
        if (step % 40 == 0) {
          site.forEach(server -> reads.add(story.cluster.send(server, new SimSession(), null, 0)));
        }
        story.seconds(0.00025);
      }
      assertThat(reads).allMatch(SimRequest::succeeded);
      story.cluster.world.wires.heal();
    }
    story.settle();
  }

  private static void cutUnderLoad(Story story, int cutAt, boolean saves) {
    story.seconds(10);
    List<Machine> site = story.cluster.site("site1");
    List<SimRequest> reads = new ArrayList<>();
    for (int step = 0; step < 1200; step++) {
      if (step == cutAt) {
        story.cluster.isolate(site);
      }
      for (Machine server : site) {
        if (step < 200) {
          story.cluster.send(server, new SimSession(), SimEdit.Kind.MODIFY, 0);
        }
        // A server that has been idle for seconds has to answer too.
        if (step % (server.equals(site.getFirst()) ? 5 : 300) == 0) {
          reads.add(story.cluster.send(server, new SimSession(), null, 0));
          reads.addAll(saves ? List.of(story.cluster.readAll(server)) : List.of());
        }
      }
      story.seconds(0.007);
    }
    story.seconds(1);
    assertThat(reads).allMatch(SimRequest::succeeded);
    story.settle();
  }
}
