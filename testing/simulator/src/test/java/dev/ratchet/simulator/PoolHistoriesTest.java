package dev.ratchet.simulator;

import static dev.ratchet.simulator.Story.Setting.DRAINED;
import static dev.ratchet.simulator.Story.Setting.EQUAL_DRAWS;
import static dev.ratchet.simulator.Story.Setting.IMPATIENT_VOTERS;
import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Histories in which simpler rules grant one ID pool twice. */
class PoolHistoriesTest {
  @Test
  void aMinorityGrantsNoPool() {
    Story story = Story.of(5, EQUAL_DRAWS);
    story.network("ABC DE");

    assertThat(story.getsPools("A")).isTrue();
    assertThat(story.getsPools("D")).isFalse();
    story.settle();
  }

  @Test
  void twoMajoritiesThatShareOnlyASilentlyRevertedVoterDrawDifferentPools() {
    Story story = Story.of(3, EQUAL_DRAWS);
    story.network("AB C");
    story.seconds(5);
    DiskImage oldB = story.snapshot("B");
    Set<Long> first = idsOfAdds(story, "A");

    story.network("A BC");
    story.cluster.restore(story.server("B"), oldB, "its old disk");
    story.seconds(10);

    assertThat(idsOfAdds(story, "B")).hasSameSizeAs(first).doesNotContainAnyElementsOf(first);
  }

  private static Set<Long> idsOfAdds(Story story, String server) {
    return Stream.generate(() -> story.save(server, new SimSession(), SimEdit.Kind.ADD))
        .limit(100)
        .map(add -> add.edit().subject())
        .collect(Collectors.toSet());
  }

  @Test
  void thirtyClonesThatStartTogetherGetTheirPoolsWithoutTakingTurns() {
    Story story = Story.of(5);
    Stream.of("A", "B", "C", "D", "E")
        .map(story::server)
        .forEach(member -> {
          member.slowSyncs(50 * MILLISECOND);
          member.slowProcessor(100);
        });
    List<Machine> waiting =
        new ArrayList<>(
            Stream.generate(() -> story.cluster.launch("site0", story.snapshot("A")))
                .limit(30)
                .toList());
    Map<Machine, Long> servingSince = new HashMap<>();

    for (int step = 0; step < 1_000 && !waiting.isEmpty(); step++) {
      story.send("B", SimEdit.Kind.MODIFY);
      story.seconds(0.02);
      for (Machine clone : waiting.stream().filter(Machine::serving).toList()) {
        long since = servingSince.computeIfAbsent(clone, _ -> story.cluster.now());
        if (Cluster.status(clone).idsInReserve() > 0) {
          assertThat(story.cluster.now() - since).isLessThan(1_000 * MILLISECOND);
          waiting.remove(clone);
        }
      }
    }
    assertThat(waiting).isEmpty();
  }

  @Test
  void aPoolDiesWithItsRun() {
    Story story = Story.of(3);
    long first = story.save("A", new SimSession(), SimEdit.Kind.ADD).edit().subject();
    story.restart("A");
    story.until(story.server("A")::serving);

    long next = story.save("A", new SimSession(), SimEdit.Kind.ADD).edit().subject();

    assertThat(next / 2048).isNotEqualTo(first / 2048);
  }

  @Test
  void aDirectoryWithNoOrdinaryPoolLeftGoesOnBelowAndThenAbove2To31() {
    Story story = Story.of(3, DRAINED);
    long ordinaryEnd = Tuning.ID_FLOOR + 999_000L * 2048;
    assertThat(story.save("A", new SimSession(), SimEdit.Kind.ADD).edit().subject())
        .isBetween(ordinaryEnd, (1L << 31) - 1);

    DiskImage snapshot = story.snapshot("C");
    long id = 0;
    for (int runs = 0; runs < 800 && id < 1L << 31; runs++) {
      story.revert("C", snapshot);
      story.until(story.server("C")::serving);
      id = story.save("C", new SimSession(), SimEdit.Kind.ADD).edit().subject();
    }

    assertThat(id).isBetween(1L << 31, (1L << 32) - 3);
  }

  @Test
  void aSuspectVoterDoesNotCountItself() {
    Story story = Story.of(3, EQUAL_DRAWS).withClones(2);
    leanOnClones(story);
    DiskImage oldA = story.snapshot("A");
    DiskImage oldD = story.snapshot("D");
    story.network("ADE BE C");
    assertThat(story.getsPools("E")).as("granted by A and B").isTrue();

    story.network("ACD BE");
    story.revert("A", oldA);
    story.revert("D", oldD);
    story.seconds(5);

    assertThat(story.getsPools("C")).isFalse();
    assertThat(story.server("A").serving()).isFalse();
    story.settle();
  }

  @Test
  void aClaimAsksTwice() {
    Story story = Story.of(3, EQUAL_DRAWS).withClones(2);
    leanOnClones(story);
    DiskImage oldA = story.snapshot("A");
    DiskImage oldD = story.snapshot("D");
    story.network("ADE BC");
    assertThat(story.getsPools("E")).as("only A has answered").isFalse();

    // With its disk nearly full, B answers A's gate but does not learn of A's new claim.
    story.server("B").setRoom(Room.NEARLY_FULL);
    story.network("ABCD E");
    story.revert("A", oldA);
    story.revert("D", oldD);
    story.until(story.server("A")::serving);
    story.network("ACD BE");
    assertThat(story.getsPools("A")).as("A and C grant the same pool to A").isTrue();
    story.server("B").setRoom(Room.PLENTY);
    story.seconds(1);
    long grantedToE = story.status("E").idsInReserve();

    story.settle();
    story.useUpPools("E");
    assertThat(grantedToE).as("B's answer and A's old one are no majority").isZero();
  }

  /** A lists C and D, and B lists C and E, so that each can vote with no other voter in reach. */
  private static void leanOnClones(Story story) {
    story.network("ACDE BCE");
    story.until(() -> story.witnesses("A").equals("CD") && story.witnesses("B").equals("CE"));
    // The others last hear of A when it is not E's witness, so its gate will not ask for E.
    story.network("ACD BCE DE");
    story.seconds(0.3);
  }

  @Test
  void aNewSetGrantsNothingBeforeItKnowsWhatTheOldOneGranted() {
    Story story = Story.of(3, EQUAL_DRAWS, IMPATIENT_VOTERS).withClones(2);
    leanOnClones(story);
    story.network("ADE BC");
    assertThat(story.getsPools("C")).isTrue();
    story.seconds(6);

    proposeOnAGlimpse(story, "ADE BC AB", "A", "B");
    story.network("ADE BC");
    story.seconds(2);

    assertThat(story.getsPools("A")).isFalse();
    assertThat(story.voters("A")).isEqualTo("ABC");
    story.settle();
  }

  @Test
  void anOldSetGrantsNothingPastAProposal() {
    Story story = Story.of(3, EQUAL_DRAWS, IMPATIENT_VOTERS).withClones(1);
    story.network("ABD C");
    story.until(() -> story.voters("A").equals("ABD"));
    story.network("AD BC");
    story.seconds(2);

    assertThat(story.getsPools("A")).isTrue();
    assertThat(story.getsPools("B")).isFalse();
    assertThat(story.voters("B")).as("B knows only the proposal").isEqualTo("ABC");
    story.settle();
  }

  @Test
  void aProposalDoesNotHideAConcurrentOne() {
    Story story = Story.of(3, EQUAL_DRAWS, IMPATIENT_VOTERS).withClones(2);
    leanOnClones(story);
    story.network("ACD BE");
    story.until(() -> story.voters("A").equals("ACD"));
    story.network("AD BE C");
    story.seconds(5);
    assertThat(story.getsPools("A")).isTrue();

    proposeOnAGlimpse(story, "AD BC BE", "B", "C");
    story.network("AD BCE");
    story.seconds(3);

    assertThat(story.getsPools("B")).isFalse();
    assertThat(story.voters("B")).isEqualTo("ABC");
    story.settle();
  }

  @Test
  void aClaimUnderVotersThatHaveSinceDiedIsMadeAgain() {
    Story story = Story.of(3, EQUAL_DRAWS).withClones(2);
    story.cluster.launch("site0", new DiskImage());
    story.cluster.launch("site0", new DiskImage());
    story.network("ABC DE");
    assertThat(story.getsPools("D")).as("its claim is open under ABC").isFalse();
    story.network("ABCFG DE");
    story.until(() -> story.voters("B").equals("ABCFG"));
    story.seconds(1);
    story.server("A").dieForGood();
    story.server("C").dieForGood();

    story.cluster.heal();
    story.seconds(15);

    story.save("D", new SimSession(), SimEdit.Kind.ADD);
    story.settle();
  }

  /** The proposer hears only a voter's hello, and so proposes without knowing what it holds. */
  private static void proposeOnAGlimpse(Story story, String groups, String proposer, String voter) {
    long before = story.proposals();
    story.network(groups);
    story.until(() -> story.hasLink(proposer, voter));
    story.stall(voter, proposer);
    story.until(() -> story.proposals() > before);
  }
}
