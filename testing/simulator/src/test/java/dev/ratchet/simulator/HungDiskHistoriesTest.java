package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.simulator.world.Hang;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.Scheduler;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two sites, AC and BD, whose disks stall on records that no mate is sent before their sync. */
class HungDiskHistoriesTest {
  @ParameterizedTest
  @CsvSource({"A,BCD", "B,ACD", "C,ABD", "D,ABC"})
  void theOthersSaveThoughADiskHangsOnAControlRecord(String hung, String others) {
    Story story = Story.inSites(4, 2);
    story.seconds(15);
    story.server(hung).slowSyncs(40 * Scheduler.SECOND);
    story.server(hung).declareGone("stranger");
    story.seconds(0.3);

    assertThat(writeAt(story, others)).allMatch(SimRequest::succeeded);

    story.server(hung).slowSyncs(0);
    story.settle();
  }

  @ParameterizedTest
  @CsvSource({"A,BCD", "B,ACD", "C,ABD", "D,ABC"})
  void theOthersSaveThoughAStoreHangs(String hung, String others) {
    Story story = Story.inSites(4, 2);
    story.seconds(15);
    story.server(hung).hangStore(30 * Scheduler.SECOND);
    assertThat(writeAt(story, others)).allMatch(SimRequest::succeeded);
    story.seconds(30);
    assertThat(story.members(hung)).contains(hung);
    story.settle();
  }

  @Test
  void aSlowStoreThatIsTakenForHungIsAMemberAgainOnceItsBatchIsOver() {
    Story story = Story.inSites(4, 2);
    story.seconds(15);
    story.server("C").setApplyRate(1);
    List<SimRequest> batch =
        Stream.generate(() -> story.send("A", SimEdit.Kind.MODIFY)).limit(15).toList();

    story.seconds(5);
    assertThat(batch).allMatch(SimRequest::succeeded);
    assertThat(story.members("A")).isEqualTo("A");
    story.read("C");

    story.server("C").setApplyRate(1000);
    story.seconds(30);
    assertThat(story.members("A")).isEqualTo("AC");
    assertThat(story.read("C").succeeded()).isTrue();
    story.settle();
  }

  /** The site's five seconds begin with the stall, since nothing crosses from then on. */
  @ParameterizedTest
  @CsvSource({"A,1", "A,3", "B,1", "B,3", "C,1", "C,3", "D,1", "D,3"})
  void aSiteSavesAloneInTimeWhenACutFollowsAStalledDisk(String stalled, int seconds) {
    Story story = Story.inSites(4, 2);
    story.seconds(15);
    story.server(stalled).slowSyncs(4 * Scheduler.SECOND);
    List.of("A", "B").forEach(server -> story.send(server, SimEdit.Kind.MODIFY));
    story.seconds(seconds - 0.6);
    story.network("AC BD");
    story.server(stalled).slowSyncs(0);
    writeAt(story, "ABCD");
    List.of("A", "B").forEach(story::save);
    story.settle();
  }

  @Test
  void storesThatAllHangLeaveNobodyOut() {
    Story story = Story.inSites(4, 2);
    story.seconds(15);
    story.cluster.living().forEach(server -> server.hangStore(6 * Scheduler.SECOND));
    story.save("A");
    assertThat(List.of("A", "B", "C", "D"))
        .allMatch(server -> story.notices(server, Notice.SITE_APART) == 0);
  }

  @Test
  void disksThatAreAllSlowLeaveNobodyOut() {
    Story story = Story.inSites(4, 2);
    story.seconds(15);
    story.cluster.world.watch(
        new Observer() {
          @Override
          public void pulsed(Machine machine, Message.Pulse pulse) {
            assertThat(pulse.serving()).as("%s says that it serves", machine).isTrue();
          }
        });
    story.cluster.living().forEach(server -> server.slowSyncs(Scheduler.SECOND));
    story.server("D").declareGone("stranger");

    assertThat(writeAt(story, "ABCD")).allMatch(SimRequest::succeeded);
  }

  private static List<SimRequest> writeAt(Story story, String servers) {
    List<SimRequest> writes = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      writes.add(
          story.send(
              Character.toString(servers.charAt(i % servers.length())), SimEdit.Kind.MODIFY));
      story.seconds(0.2);
    }
    story.until(() -> writes.stream().allMatch(SimRequest::answered));
    return writes;
  }

  /** C is still heard, so the list that takes it back seems as if it could pass. */
  @Test
  void aListThatWaitsForAServerWhoseDiskHangsIsWithdrawn() {
    Story story = Story.inSites(4, 2);
    story.server("C").pause();
    story.until(() -> story.members("A").equals("A"));
    story.seconds(1);
    story.server("C").hang(Hang.JOURNAL);
    story.server("C").resume();
    story.seconds(5);

    assertThat(story.timeToSave("A")).isLessThan(Scheduler.SECOND);
  }
}
