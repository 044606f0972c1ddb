package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static dev.ratchet.simulator.world.SimEdit.Kind.CONDITIONAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.RunId;
import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Placement;
import dev.ratchet.simulator.check.OneOwner;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Facts;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import dev.ratchet.simulator.world.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories of the one server that makes conditional writes. */
class OwnerHistoriesTest {
  @Test
  void oneServerMakesTheWritesThatAllTake() {
    Story story = Story.inSites(6, 2);
    List<SimRequest> writes =
        Stream.of("A", "B", "C", "D", "E", "F").map(at -> story.send(at, CONDITIONAL)).toList();
    story.until(() -> writes.stream().allMatch(SimRequest::answered));

    assertThat(writes).allMatch(SimRequest::succeeded);
    assertThat(writes.stream().map(write -> write.fact().change().origin()).distinct()).hasSize(1);
    story.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300, 600})
  void anOwnerIsElectedAndWritesOverLongLines(int roundTripMillis) {
    Story story = Story.inSites(9, 3);
    story.cluster.world.wires.lengthenWan(roundTripMillis * MILLISECOND / 2);
    story.seconds(15);

    assertThat(timeToSave(story, "I")).isLessThan(Long.MAX_VALUE);
    for (int i = 0; i < 5; i++) {
      save(story, "I");
      story.seconds(3 * i);
    }
  }

  @Test
  void anOwnerThatDiesIsReplacedWithinTenSeconds() {
    Story story = ownedByA();
    story.server("A").dieForGood();

    assertThat(timeToSave(story, "E")).isLessThan(10 * SECOND);
  }

  @Test
  void anOwnerThatFreezesIsReplacedAndWritesNoMore() {
    Story story = ownedByA();
    story.server("A").pause();
    story.seconds(1);

    assertThat(timeToSave(story, "E")).isLessThan(9 * SECOND);
    story.send("A", CONDITIONAL);
    story.server("A").resume();
    assertThat(owner(story, save(story, "A"))).isEqualTo("B");
    story.settle();
  }

  /** The owner refuses requests that may have waited through one of its stalls. */
  @Test
  void theOwnerTellsAFreshRequestFromOneThatWaited() {
    Story story = ownedByA();
    story.seconds(0.2);
    SimRequest fresh = story.send("E", CONDITIONAL);
    story.until(fresh::answered);
    story.server("A").pause();
    SimRequest waited = story.send("E", CONDITIONAL);
    story.seconds(0.2);
    story.server("A").resume();
    story.until(waited::answered);

    assertThat(fresh.ageAtOwnerMillis()).isBetween(0L, 50L);
    assertThat(waited.ageAtOwnerMillis()).isGreaterThan(150);
  }

  @Test
  void theOwnerHearsThatAClientHasLeft() {
    Story story = Story.inSites(9, 3);
    save(story, "A");
    story.network("ABDEGH CFI");
    SimRequest held = story.send("B", CONDITIONAL);
    story.seconds(1);

    held.giveUp();
    story.until(held::answered);

    assertThat(held.outcome()).isEqualTo(Outcome.REFUSED);
  }

  @Test
  void aRetiringOwnerHandsOverWithNoWaitAndNoRefusal() {
    Story story = ownedByA();
    SimRequest underWay = story.send("E", CONDITIONAL);
    story.cluster.run(MILLISECOND);
    story.server("A").retire();

    assertThat(timeToSave(story, "E")).isLessThan(SECOND);
    assertThat(underWay.succeeded()).isTrue();
    assertThat(owner(story, save(story, "C"))).isEqualTo("B");
    story.settle();
  }

  @Test
  void aRetiringServerWaitsForWhatItHasPassedOn() {
    Story story = ownedByA();
    story.server("A").pause();
    SimRequest underWay = story.send("E", CONDITIONAL);
    story.seconds(0.3);
    story.server("E").retire();
    SimRequest tooLate = story.send("E", CONDITIONAL);
    story.until(tooLate::answered);
    assertThat(tooLate.outcome()).isEqualTo(Outcome.NO_OWNER);
    assertThat(story.server("E").replica().owner().hasRetired()).isFalse();

    story.server("A").resume();
    story.until(story.server("E").replica().owner()::hasRetired);

    assertThat(underWay.succeeded()).isTrue();
  }

  @Test
  void anOwnerWithAFullDiskIsReplaced() {
    Story story = ownedByA();
    story.server("A").setRoom(Room.NEARLY_FULL);
    story.seconds(0.5);

    assertThat(owner(story, save(story, "E"))).isEqualTo("B");
  }

  @Test
  void anOwnerThatIsSplitFromItsSiteIsReplaced() {
    Story story = Story.inSites(21, 3);
    save(story, "A");
    // A keeps a witness and the voters, but its side of the site gets no leases.
    String otherSites = "BCEFHIKLNOQRTU";
    story.network("AM" + otherSites + " DGJPS" + otherSites);
    story.seconds(1);

    assertThat(timeToSave(story, "B")).isLessThan(10 * SECOND);
    story.seconds(10);
    assertThat(timeToSave(story, "B")).isLessThan(SECOND);
  }

  @Test
  void aRevertedOwnerGoesOnFromItsLastWrite() {
    Story story = ownedByA();
    DiskImage old = story.snapshot("A");
    save(story, "E");
    story.revert("A", old);
    story.until(story.server("A")::serving);

    save(story, "A");
    story.settle();
  }

  @Test
  void aSiteWithoutMostVotersRefusesAndDeposesNobodyAtTheHeal() {
    Story story = Story.inSites(6, 2);
    save(story, "A");
    story.network("ACE BDF");
    story.seconds(8);

    SimRequest beyond = story.send("B", CONDITIONAL);
    story.until(beyond::answered);
    assertThat(beyond.outcome()).isEqualTo(Outcome.NO_OWNER);
    save(story, "C");

    story.settle();
    assertThat(owner(story, save(story, "B"))).isEqualTo("A");
  }

  @Test
  void aVoterThatFindsTheOthersFirstAtAHealDeposesNobody() {
    Story story = Story.inSites(6, 2);
    save(story, "A");
    story.network("ACE BDF");
    story.seconds(8);

    story.send("B", CONDITIONAL);
    story.network("ACE BCDEF");
    story.until(() -> story.hasLink("B", "C"));
    story.seconds(0.1);
    story.cluster.heal();
    story.seconds(5);

    assertThat(owner(story, save(story, "B"))).isEqualTo("A");
  }

  /** Its witnesses would still confirm its writes, and it hears nothing of its successor. */
  @Test
  void anOwnerThatIsCutOffStopsBeforeItsSuccessorBegins() {
    cutOffTheOwner(0);
    cutOffTheOwner(6);
    cutOffTheOwner(11);
  }

  /**
   * For so many tenths of a second, it still renews its lease through the third site, while its
   * successor has already lost it. Much of the lease is then left as the successor claims.
   */
  private static void cutOffTheOwner(int tenths) {
    Story story = Story.inSites(9, 3);
    assertThat(owner(story, save(story, "A"))).isEqualTo("A");

    List<SimRequest> beyond = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      if (i == tenths) {
        story.network("ADG BCEFHI");
      } else if (i == 0) {
        story.network("ADGCFI BCEFHI");
      }
      story.send("A", CONDITIONAL);
      beyond.add(story.send("B", CONDITIONAL));
      sendPastWaits(story, "A");
      sendPastWaits(story, "B");
      story.seconds(0.1);
    }

    assertThat(beyond).anyMatch(SimRequest::succeeded);
    story.settle();
  }

  @Test
  void aWriteThatWaitsOutACutForTheVotersIsNotCalledSavedAlone() {
    Story story = Story.inSites(9, 3);
    save(story, "A");
    SimRequest write = story.send("A", CONDITIONAL);
    story.until(write::stamped);
    story.network("ADG BCEFHI");
    story.seconds(7);

    story.cluster.heal();
    story.until(write::answered);

    assertThat(write.outcome()).isEqualTo(Outcome.SAVED);
  }

  @Test
  void anOwnerIsNotReplacedForOneServerThatCannotReachIt() {
    Story story = Story.inSites(6, 2);
    save(story, "A");
    story.network("ABCDE BCDEF");
    story.seconds(3);

    SimRequest write = story.send("F", CONDITIONAL);
    story.until(write::answered);

    assertThat(write.outcome()).isEqualTo(Outcome.NO_OWNER);
    assertThat(story.notices("B", Notice.OWNER) + story.notices("C", Notice.OWNER)).isZero();
  }

  @Test
  void aVoterThatIsRevertedUnseenElectsNoSecondOwner() {
    Story story = inThreeSites();
    DiskImage old = story.snapshot("C");
    story.network("ADGCF BEHI");
    story.seconds(8);
    save(story, "A");

    story.network("ADGF BEHCI");
    revertUnseen(story, "C", old);
    story.seconds(8);

    assertThat(timeToSave(story, "B")).isEqualTo(Long.MAX_VALUE);
    assertThat(timeToSave(story, "C")).isEqualTo(Long.MAX_VALUE);
    story.settle();
    save(story, "B");
  }

  /** C answers, forgets, and is vouched for by D before D has the write. */
  @Test
  void anAnswerFromBeforeAnUnseenRevertCommitsNoWrite() {
    Story story = inThreeSites();
    story.network("ADGCFI BEH");
    story.seconds(8);
    save(story, "A");
    DiskImage old = story.snapshot("C");
    story.network("AGCF BEHD I");
    SimRequest write = sendPastWaits(story, "A");
    story.seconds(0.2);

    story.network("AGF BEHIDC");
    revertUnseen(story, "C", old);
    story.seconds(0.2);
    story.network("AGFD BEHIC");
    story.until(write::answered);

    story.seconds(8);
    assertThat(timeToSave(story, "B")).isLessThan(Long.MAX_VALUE);
    story.settle();
  }

  @Test
  void aRestartedVoterCountsOnceMostOthersHaveAnsweredIt() {
    Story story = ownedByA();
    story.server("E").crash();
    story.restart("C");
    story.seconds(3);
    story.server("D").crash();

    assertThat(timeToSave(story, "B")).isLessThan(2 * SECOND);
  }

  /** G's write is saved once it is in A's site, and before it has gone on to the owner's. */
  @Test
  void theOwnerHasEveryPlainWriteThatWasSavedBefore() {
    Story story = Story.inSites(21, 7);
    story.cluster.world.wires.lengthenWan(50 * MILLISECOND);
    story.seconds(20);
    story.server("A").retire();
    assertThat(owner(story, save(story, "B"))).isEqualTo("B");
    story.warm("B");

    for (String from : "ACDEFGHJKLMNOQRSTU".split("", 0)) {
      Stream.of("B", "I", "P").forEach(to -> story.stall(from, to));
    }
    Fact plain = story.save("G");
    SimRequest write = story.send("B", CONDITIONAL);
    story.seconds(2);
    story.cluster.heal();
    story.until(write::stamped);

    if (!story.server("B").held().get(plain.index())) {
      throw new Violation(OneOwner.NAME, "the owner wrote unaware of " + plain);
    }
  }

  @Test
  void anOwnerWhoseSiteIsCutOffIsReplacedWithinTenSeconds() {
    Story story = inThreeSites();
    story.network("ADG BCEFHI");

    assertThat(timeToSave(story, "B")).isLessThan(10 * SECOND);
    story.seconds(60);
    assertThat(timeToSave(story, "B")).isLessThan(SECOND);
  }

  @Test
  void aLargeWriteThatIsNotSavedYetHoldsUpNoConditionalOne() {
    Story story = inThreeSites();
    story.cluster.world.wires.slowWan(30 * MILLISECOND);
    SimRequest photo =
        story.cluster.send(story.server("I"), new SimSession(), SimEdit.Kind.MODIFY, 1 << 20);
    story.seconds(2);

    assertThat(timeToSave(story, "B")).isLessThan(10 * SECOND);
    assertThat(photo.answered()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"C", "F", "I"})
  void norDoesAHungDisk(String server) {
    Story story = inThreeSites();
    story.server(server).slowSyncs(600 * SECOND);
    for (int i = 0; i < 30; i++) {
      story.send(server, SimEdit.Kind.MODIFY);
      story.send("B", SimEdit.Kind.MODIFY);
      story.seconds(0.5);
    }

    assertThat(timeToSave(story, "B")).isLessThan(8 * SECOND);
  }

  @Test
  void twoSitesBehindAFullLineAreStillWaitedFor() {
    Story story = Story.inSites(4, 4);
    List<String> far = List.of(story.server("C").site(), story.server("D").site());
    var wires = story.cluster.world.wires;
    wires.lengthenWan((a, b) -> far.contains(a) == far.contains(b) ? 0 : 40 * MILLISECOND);
    story.seconds(120);
    assertThat(owner(story, save(story, "A"))).isEqualTo("A");
    wires.tap((from, to, _, _) ->
        wires.slowWan(far.contains(from.site()) == far.contains(to.site()) ? 0 : 30 * MILLISECOND));
    story.cluster.send(story.server("C"), new SimSession(), SimEdit.Kind.MODIFY, 1 << 20);
    story.seconds(1);

    Fact plain = story.save("C");
    SimRequest write = story.send("A", CONDITIONAL);
    story.until(() -> write.answered() || write.stamped());

    assertThat(story.server("A").held().get(plain.index())).isFalse();
    assertThat(write.stamped()).isFalse();
  }

  @Test
  void afterAnExchangeEverySiteHoldsWhatTheServerHadSaved() {
    Story story = inThreeSites();
    story.server("I").crash();
    story.seconds(15);
    Fact saved = story.save("C");
    CompletableFuture<Boolean> shown = new CompletableFuture<>();
    story.server("C").replica().exchange(shown::complete);
    story.until(shown::isDone);
    assertThat(shown).isCompletedWithValue(true);
    assertThat(List.of("A", "B", "D", "E", "F", "G", "H"))
        .allMatch(name -> story.server(name).held().get(saved.index()));
  }

  @Test
  void theSmallerPartOfASplitSiteDoesNotAnswerForIt() {
    Story story = Story.inSites(6, 2);
    story.network("ABCE DF");
    story.seconds(15);
    Fact beyond = story.save("D");
    CompletableFuture<Boolean> heardAll = new CompletableFuture<>();
    story.server("C").replica().catchUp(heardAll::complete);
    story.until(heardAll::isDone);
    assertThat(story.server("C").held().get(beyond.index())).isFalse();
    assertThat(heardAll).isCompletedWithValue(false);
  }

  @Test
  void anOwnerThatIsAloneStillHearsASiteThatSharesItsStorage() {
    Story story = inThreeSites();
    for (String server : List.of("A", "B", "D", "E", "G", "H")) {
      story.server(server).place(new Placement("", "array", Placement.parseLinks("")));
      story.restart(server);
      story.settle();
    }
    story.cluster.world.wires.lengthenWan(40 * MILLISECOND);
    story.network("ABDEGH CFI");
    story.seconds(10);
    assertThat(owner(story, save(story, "A"))).isEqualTo("A");

    Fact plain = story.save("H");
    SimRequest write = story.send("A", CONDITIONAL);
    story.until(write::stamped);

    assertThat(story.server("A").held().get(plain.index())).isTrue();
  }

  @Test
  void conditionalWritesHaveOneOrderAcrossAChangeOfOwners() {
    Story story = inThreeSites();
    save(story, "A");
    story.network("ADG BCEFHI");

    assertThat(timeToSave(story, "B")).isLessThan(Long.MAX_VALUE);
    story.settle();
    save(story, "A");
  }

  @Test
  void aDeposedOwnersLastWriteIsNeverMade() {
    Story story = inThreeSites();
    story.network("A BCDEFGHI");
    SimRequest last = sendPastWaits(story, "A");
    story.until(last::stamped);
    assertThat(timeToSave(story, "B")).isLessThan(Long.MAX_VALUE);

    story.settle();
    String second = owner(story, save(story, "F"));
    // The third owner is to be one that got the intent after the second's succession.
    story.server("A").retire();
    story.server(second).retire();
    story.seconds(1);
    assertThat(owner(story, save(story, "F"))).isNotEqualTo(second);
    assertThat(last.outcome()).isEqualTo(Outcome.UNKNOWN);
    assertThat(last.journaled(story.cluster.world.facts)).isNull();
  }

  @Test
  void aWriteThatTheVotersHaveCommittedComesBeforeTheNextOwners() {
    Story story = inThreeSites();
    Fact write = commitAndCutOff(story);
    assertThat(timeToSave(story, "B")).isLessThan(10 * SECOND);
    boolean inherited = story.server("B").held().get(write.index());
    story.settle();
    assertThat(inherited).isTrue();
  }

  @Test
  void andIsMadeThoughNoClientAsksForAnOwner() {
    Story story = inThreeSites();
    Fact write = commitAndCutOff(story);
    story.seconds(1);
    assertThat(story.server("F").held().get(write.index())).isFalse();
    story.seconds(15);
    assertThat(story.server("F").held().get(write.index())).isTrue();
    story.settle();
  }

  /** Only A has the change. */
  private static Fact commitAndCutOff(Story story) {
    SimRequest last = story.send("A", CONDITIONAL);
    story.cluster.world.watch(
        new Observer() {
          @Override
          public void created(Machine machine, Fact fact) {
            if (fact.edit() != null && fact.edit().request() == last.number()) {
              story.network("A BCDEFGHI");
            }
          }
        });
    story.until(() -> last.journaled(story.cluster.world.facts) != null);
    return last.journaled(story.cluster.world.facts);
  }

  private static Story inThreeSites() {
    Story story = Story.inSites(9, 3);
    story.seconds(20);
    assertThat(story.voters("A")).isEqualTo("ABCDE");
    assertThat(owner(story, save(story, "A"))).isEqualTo("A");
    return story;
  }

  /** A write that had only its stamp left to get when the network changed. */
  private static SimRequest sendPastWaits(Story story, String server) {
    return story.cluster.sendPastLeases(story.server(server), CONDITIONAL);
  }

  private static void revertUnseen(Story story, String server, DiskImage snapshot) {
    story.server(server).replaceDisk(snapshot.copy());
    story.server(server).start();
    story.until(story.server(server)::serving);
  }

  private static Story ownedByA() {
    Story story = Story.of(5);
    assertThat(owner(story, save(story, "E"))).isEqualTo("A");
    return story;
  }

  private static Fact save(Story story, String server) {
    return story.save(server, new SimSession(), CONDITIONAL);
  }

  /** Tries again after a refusal or an unknown outcome, as a client would. */
  private static long timeToSave(Story story, String server) {
    long began = story.cluster.now();
    for (int tries = 0; tries < 3; tries++) {
      SimRequest write = story.send(server, CONDITIONAL);
      story.until(write::answered);
      if (write.succeeded()) {
        return story.cluster.now() - began;
      }
    }
    return Long.MAX_VALUE;
  }

  private static String owner(Story story, Fact write) {
    Facts facts = story.cluster.world.facts;
    RunId run =
        IntStream.range(0, facts.size())
            .mapToObj(index -> facts.get(index).change())
            .filter(change ->
                change.control()
                    && Control.decode(change.payload()) instanceof Control.Intent intent
                    && intent.change().stamp().equals(write.change().stamp()))
            .findFirst()
            .orElse(write.change())
            .origin();
    return Stream.of("A", "B", "C", "D", "E")
        .filter(server -> story.server(server).serving() && story.status(server).run().equals(run))
        .findFirst()
        .orElseThrow();
  }
}
