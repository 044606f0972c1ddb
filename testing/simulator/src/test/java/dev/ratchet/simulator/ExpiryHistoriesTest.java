package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.simulator.Story.Setting;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clones that fall silent. Here they expire after ten seconds. */
class ExpiryHistoriesTest {
  private static final int EXPIRY_SECONDS = 20;

  @Test
  void aSiteOfClonesOutlastsALongCut() {
    Story story = Story.of(3, Setting.SHORT_EXPIRY, Setting.STRICT);
    addClones(story, "elsewhere", 2);
    story.network("ABC DE");
    story.seconds(2 * EXPIRY_SECONDS);

    assertThat(story.attempt("A").outcome()).isEqualTo(Outcome.CUT_OFF);
    story.cluster.heal();
    story.seconds(5);
    assertThat(listed(story, "A")).hasSize(5);
    story.settle();
  }

  @Test
  void aMinorityLetsNoCloneExpire() {
    Story story = Story.of(5, Setting.SHORT_EXPIRY).withClones(1);
    story.network("AB CDEF");
    story.seconds(EXPIRY_SECONDS);

    assertThat(listed(story, "A")).hasSize(6);
    story.settle();
  }

  @Test
  void discardedClonesStopBeingVoters() {
    Story story = Story.of(3, Setting.SHORT_EXPIRY, Setting.NO_PROBATION).withClones(2);
    assertThat(story.voters("A")).isEqualTo("ABCDE");
    DiskImage snapshot = story.snapshot("B");
    discard(story, "DE");

    story.cluster.clones.requireVotedOut(story.cluster.living());
    assertThat(listed(story, "A")).hasSize(3);
    story.revert("B", snapshot);
    assertThat(story.staysAtGate("B")).isFalse();
  }

  @Test
  void clonesThatWereTheRootOfTheTreeAreHeardAgain() {
    Story story = Story.of(2, Setting.SHORT_EXPIRY).withClones(2);
    for (int i = 0; i < 5; i++) {
      story.cluster.launch("site0", new DiskImage());
      story.settle();
    }
    for (String founder : List.of("A", "B")) {
      story.server(founder).dieForGood();
      story.server("E").declareGone(story.server(founder).address());
      story.settle();
    }
    story.network("CD EFGHI");
    story.seconds(EXPIRY_SECONDS);
    assertThat(listed(story, "E")).hasSize(5);
    Fact write = story.strand("C");

    story.settle();
    assertThat(story.shows("I", write)).isTrue();
    assertThat(listed(story, "E")).hasSize(7);
  }

  /** A readmission leaves the record that 0.4.0 wrote for a site of clones behind a long cut. */
  @Test
  void theOldestSiteIsHeardAgainThoughTheOthersHaveLetItGo() {
    Story story = Story.inSites(9, 3);
    story.seconds(20);
    story.network("ADG BEHCFI");
    for (Machine away : story.cluster.site("site0")) {
      story.server("B").declareGone(away.address());
      story.seconds(1);
      story.server("B").readmit(away.address());
    }
    story.seconds(10);
    Fact write = story.save("A");

    story.settle();
    assertThat(story.shows("I", write)).isTrue();
  }

  @Test
  void aNewCloneDoesNotWaitForTheExpiredWitnessesOfItsAddress() {
    Story story = Story.of(3, Setting.SHORT_EXPIRY).withClones(4);
    assertThat(story.witnesses("E")).isEqualTo("DF");
    "DEFG".chars().forEach(clone -> story.server(Character.toString(clone)).crash());
    story.seconds(EXPIRY_SECONDS);

    story.revert("E", story.snapshot("A"));
    assertThat(story.staysAtGate("E")).isFalse();
    story.save("E");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItWaitUntilTheyExpire(boolean startsEmpty) {
    Story story = Story.of(3).withClones(4);
    "DEFG".chars().forEach(clone -> story.server(Character.toString(clone)).crash());
    story.seconds(2);

    story.revert("E", startsEmpty ? new DiskImage() : story.snapshot("A"));
    assertThat(story.staysAtGate("E")).isFalse();
    story.save("E");
  }

  @Test
  void anAddressThatWasLeftDoesNotSayWhetherItsNextServerIsAClone() {
    Story story = Story.of(4, Setting.SHORT_EXPIRY).withClones(1);
    List.of("D", "E").forEach(server -> story.server(server).crash());
    story.server("A").declareGone("s3");
    story.seconds(EXPIRY_SECONDS);
    story.server("A").readmit("s3");

    story.revert("D", story.snapshot("A"));
    story.cluster.wipe(story.server("E"));
    story.settle();

    assertThat(story.status("A").servers())
        .filteredOn(ServerEntry::cloned)
        .extracting(ServerEntry::address)
        .containsExactly("s3");
  }

  @Test
  void aRevertedCloneDoesNotWaitForAWitnessThatHasExpired() {
    Story story = Story.of(3, Setting.SHORT_EXPIRY).withClones(4);
    DiskImage snapshot = story.snapshot("E");
    story.network("ABC DG EF");
    assertThat(story.attempt("E").succeeded()).isFalse();
    story.server("E").crash();
    story.network("ABCDEG F");
    story.seconds(EXPIRY_SECONDS);
    story.revert("E", snapshot);

    assertThat(story.staysAtGate("E")).isFalse();
    story.settle();
  }

  @Test
  void aNewCloneAtAnExpiredAddressLacksOnlyWhatNoClientWasToldOf() {
    Story story = Story.of(3, Setting.SHORT_EXPIRY).withClones(3);
    story.network("ABC DEF");
    story.seconds(EXPIRY_SECONDS);
    assertThat(story.attempt("E").succeeded()).isFalse();
    Fact unsaved = story.strand("E");

    story.network("ABCE DF");
    story.revert("E", story.snapshot("A"));

    assertThat(story.staysAtGate("E")).isFalse();
    story.settle();
    assertThat(story.shows("E", unsaved)).isTrue();
  }

  @Test
  void aRevertedSiteWaitsForARemoteWitnessThatHasExpired() {
    Story story = Story.of(3, Setting.SHORT_EXPIRY);
    addClones(story, "elsewhere", 1);
    for (String site : List.of("elsewhere", "elsewhere", "third", "fourth", "fifth")) {
      story.cluster.launch(site, new DiskImage());
      story.settle();
    }
    story.seconds(20);
    List<String> home = List.of("A", "B", "C");
    List<DiskImage> snapshots = home.stream().map(story::snapshot).toList();
    story.network("ABCD EFGHI");
    story.save("B");
    assertThat(story.status("B").inSite().cutOff()).isFalse();
    List.of("A", "B", "C", "D").forEach(server -> story.server(server).crash());
    story.seconds(EXPIRY_SECONDS);
    assertThat(listed(story, "E")).doesNotContain(story.server("D").address());

    story.cluster.heal();
    home.forEach(server -> story.revert(server, snapshots.get(home.indexOf(server))));
    assertThat(story.staysAtGate("B")).isTrue();
    story.settle();
  }

  private static void addClones(Story story, String site, int count) {
    for (int i = 0; i < count; i++) {
      story.cluster.launch(site, story.snapshot("A"));
      story.settle();
    }
  }

  private static void discard(Story story, String clones) {
    clones.chars().mapToObj(Character::toString).map(story::server).forEach(Machine::dieForGood);
    story.seconds(EXPIRY_SECONDS);
  }

  private static List<String> listed(Story story, String server) {
    return story.status(server).servers().stream().map(ServerEntry::address).toList();
  }
}
