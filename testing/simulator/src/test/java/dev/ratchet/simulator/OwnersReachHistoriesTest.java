package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static dev.ratchet.simulator.world.SimEdit.Kind.CONDITIONAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.OwnerRequest;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What becomes of the owner's requests when lines are full, or cut for a while. */
class OwnersReachHistoriesTest {
  enum Fate {
    SENT,
    REFUSED,
    CHECKED_ALONE
  }

  /** A write of a unique value, which its server checks by itself if the owner is out of reach. */
  private record UniqueValue(CompletableFuture<Fate> fate) implements OwnerRequest {
    @Override
    public boolean hasFallback() {
      return true;
    }

    @Override
    public byte[] encode() {
      fate.complete(Fate.SENT);
      return null;
    }

    @Override
    public void runHere() {
      fate.complete(Fate.SENT);
    }

    @Override
    public void answered(byte[] answer) {}

    @Override
    public void failed(boolean mayHaveRun) {
      fate.complete(Fate.CHECKED_ALONE);
    }

    @Override
    public void turnedAway() {
      fate.complete(Fate.REFUSED);
    }
  }

  /** After two minutes the tree leads through a clinic, whose lines are the shortest. */
  @ParameterizedTest
  @CsvSource({"C, A, 1, 6", "C, A, 1, 120", "C, A, 2, 6", "C, A, 2, 120", "A, C, 1, 6"})
  void aPhotoOnTheLinesOfClinicsStopsNoConditionalWrite(
      String clinic, String hub, int clinics, int seconds) {
    Story story = withClinics(clinic, hub, clinics, seconds);
    long sentAt = story.cluster.now();
    sendPhoto(story, clinic);
    while (story.cluster.now() - sentAt < 60 * SECOND) {
      story.seconds(2);
      long began = story.cluster.now();
      story.save("B", new SimSession(), CONDITIONAL);
      assertThat(story.cluster.now() - began).isLessThan(8 * SECOND);
      story.seconds(3);
    }
  }

  @Test
  void aServerBehindAFullLineDoesNotCheckByItself() {
    Story story = Story.inSites(4, 2);
    story.save("A", new SimSession(), CONDITIONAL);
    story.cluster.world.wires.slowWan(30 * MILLISECOND);
    sendPhoto(story, "B");
    story.seconds(1);
    CompletableFuture<Fate> fate = submit(story, "B");
    story.until(fate::isDone);
    assertThat(fate).isCompletedWithValue(Fate.REFUSED);
  }

  @ParameterizedTest
  @CsvSource({
    "B, 7, SENT",
    "F, 7, SENT",
    "A, 11, CHECKED_ALONE",
    "B, 11, CHECKED_ALONE",
    "D, 11, CHECKED_ALONE",
    "F, 11, CHECKED_ALONE"
  })
  void andOneBeyondACutOnlyAfterTenSeconds(String server, int seconds, Fate expected) {
    Story story = Story.inSites(6, 3);
    story.save("A", new SimSession(), CONDITIONAL);
    story.seconds(15);
    story.network("AD BE CF");
    CompletableFuture<Fate> fate = submit(story, server);
    story.seconds(seconds);
    story.cluster.heal();
    story.until(fate::isDone);
    assertThat(fate).isCompletedWithValue(expected);
  }

  @ParameterizedTest
  @CsvSource({"A", "B"})
  void norWhileOneVoterIsDownAndAnotherHasRestarted(String down) {
    Story story = Story.inSites(3, 1);
    story.save("A", new SimSession(), CONDITIONAL);
    story.server(down).crash();
    story.seconds(5);
    story.server("C").crash();
    story.server("C").start();
    story.seconds(5);
    CompletableFuture<Fate> fate = submit(story, "C");
    story.until(fate::isDone);

    assertThat(fate.join()).isNotEqualTo(Fate.CHECKED_ALONE);
  }

  @Test
  void norAfterAFreeze() {
    Story story = Story.inSites(6, 3);
    story.save("A", new SimSession(), CONDITIONAL);
    story.seconds(15);
    story.network("ABCDE F");
    CompletableFuture<Fate> fate = submit(story, "F");
    story.server("F").pause();
    story.seconds(11);
    story.cluster.heal();
    story.server("F").resume();
    story.until(fate::isDone);

    assertThat(fate.join()).isNotEqualTo(Fate.CHECKED_ALONE);
  }

  /** The hub and B share a fast line. Every other is slow. */
  private static Story withClinics(String clinic, String hub, int clinics, int seconds) {
    Story story = Story.inSites(2 * (2 + clinics), 2 + clinics);
    List<String> fast = List.of(story.server(hub).site(), story.server("B").site());
    var wires = story.cluster.world.wires;
    wires.lengthenWan((a, b) -> fast.containsAll(List.of(a, b)) ? 40 * MILLISECOND : 0);
    story.seconds(seconds);
    story.server(clinic).retire();
    story.save("B", new SimSession(), CONDITIONAL);
    wires.tap((from, to, _, _) ->
        wires.slowWan(fast.containsAll(List.of(from.site(), to.site())) ? 0 : 30 * MILLISECOND));
    return story;
  }

  /** It takes half a minute on a slow line. */
  private static void sendPhoto(Story story, String server) {
    story.cluster.send(story.server(server), new SimSession(), SimEdit.Kind.MODIFY, 1 << 20);
  }

  private static CompletableFuture<Fate> submit(Story story, String server) {
    UniqueValue request = new UniqueValue(new CompletableFuture<>());
    story.server(server).replica().owner().submit(request, Runnable::run);
    return request.fate;
  }
}
