package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.simulator.world.Damage;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A disk that came from another server is known as a copy, and vouches for nothing. */
class CopyHistoriesTest {
  private static final List<String> SITE = List.of("A", "B", "C");

  @Test
  void serversThatAllGetOneTemplateWaitForAnOperator() {
    Story story = Story.of(3).withClones(1);
    story.server("D").dieForGood();
    DiskImage template = story.snapshot("D");
    story.save("A");
    SITE.forEach(server -> story.revert(server, template));
    assertSiteOpensOnlyForAnOperator(story);
  }

  @Test
  void emptyDisksThatWereFilledFromACopyWaitForAnOperatorOnceItIsGone() {
    Story story = Story.of(3);
    DiskImage old = story.snapshot("C");
    story.save("A");
    story.revert("C", old);
    story.cluster.wipe(story.server("A"));
    story.cluster.wipe(story.server("B"));
    story.until(() -> story.cluster.living().stream().allMatch(Machine::hasIdentity));
    story.cluster.wipe(story.server("C"));
    assertSiteOpensOnlyForAnOperator(story);
  }

  @Test
  void aFounderThatIsRevertedToBeforeItsFirstStartJoinsItsCluster() {
    Story story = Story.unstarted(5);
    DiskImage setUp = story.snapshot("A");
    story.settle();
    story.cluster.reads.expect(story.server("A"), story.save("A"));
    story.network("AB CDE");
    story.revert("A", setUp);
    story.cluster.wipe(story.server("B"));
    story.seconds(10);
    assertThat(story.server("A").serving()).isFalse();
    story.settle();
  }

  @Test
  void aCloneOfADamagedDiskIsNoMember() {
    Story story = Story.of(3);
    story.server("A").findDamage(EnumSet.of(Damage.STORE), 0);
    assertJoinsAsAClone(story, story.snapshot("A"));
  }

  @Test
  void aCloneOfADiskThatIsBeingSeededIsNoMember() {
    Story story = Story.of(3);
    story.cluster.wipe(story.server("A"));
    assertJoinsAsAClone(story, story.snapshot("A"));
  }

  private static void assertJoinsAsAClone(Story story, DiskImage image) {
    assertThat(image.hasIdentity()).isFalse();
    story.settle();
    story.cluster.launch("site0", image);
    story.settle();
    story.seconds(20);
    assertThat(story.status("A").servers())
        .filteredOn(ServerEntry::cloned)
        .extracting(ServerEntry::address)
        .containsExactly("s3");
    assertThat(story.members("A")).isEqualTo("ABC");
  }

  private static void assertSiteOpensOnlyForAnOperator(Story story) {
    story.seconds(20);
    assertThat(story.cluster.living()).noneMatch(Machine::serving);
    assertThat(story.status("A").nextStep()).endsWith("run: ratchet reopen");
    story.server("A").reopen();
    story.until(() -> story.cluster.living().stream().allMatch(Machine::serving));
  }
}
