package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a server does when it has lost the mates that it leans on. */
class LostMatesHistoriesTest {
  @ParameterizedTest
  @CsvSource({"false,200", "true,500"})
  void aSiteOfSixGoesOnWithoutBothWitnessesOfOneServer(boolean frozen, long mostMillis) {
    Story story = Story.of(6);
    story.seconds(5);
    assertThat(story.witnesses("D")).isEqualTo("CE");
    List.of(story.server("C"), story.server("E")).forEach(frozen ? Machine::pause : Machine::crash);
    assertThat(story.timeToSave("A")).isLessThan(mostMillis * MILLISECOND);
    story.settle();
  }

  /** A is the first member. It never hears the server, which has a quorum only as a member. */
  @ParameterizedTest
  @CsvSource({"3,AB BC,C,ABC", "6,ABCDE CDEF,F,ABCDEF"})
  void aDroppedServerThatTheFirstMemberCannotHearBecomesAMemberAgain(
      int servers, String network, String dropped, String everyone) {
    Story story = Story.of(servers);
    story.seconds(5);
    story.network(network);
    story.server(dropped).crash();
    story.seconds(5);
    assertThat(story.members("A")).doesNotContain(dropped);
    Fact write = story.save("A");

    story.server(dropped).start();
    story.seconds(10);
    assertThat(story.members("A")).isEqualTo(everyone);
    assertThat(story.read(dropped).succeeded()).isTrue();
    assertThat(story.shows(dropped, write)).isTrue();
    assertThat(story.shows("A", story.save(dropped))).isTrue();
    assertThat(story.shows(dropped, story.save("A"))).isTrue();

    long settlements = story.notices("A", Notice.SITE_WHOLE);
    story.seconds(10);
    assertThat(story.notices("A", Notice.SITE_WHOLE)).isEqualTo(settlements);
    story.settle();
  }

  /** AC is one site, and B another. */
  @ParameterizedTest
  @ValueSource(doubles = {2, 4, 8})
  void aServerThatWasApartFromItsSiteCountsNoneOfThatTimeAsSilence(double apart) {
    Story story = Story.inSites(3, 2);
    story.seconds(15);
    story.network("BC");
    story.seconds(apart);
    assertThat(story.attempt("C").outcome()).isEqualTo(Outcome.SAVED);
    story.server("B").pause();
    story.restart("C");
    story.network("ABC");
    List<SimRequest> writes = new ArrayList<>();
    while (writes.size() < 48) {
      writes.add(story.send("A", SimEdit.Kind.MODIFY));
      story.seconds(0.1);
    }
    assertThat(writes).noneMatch(SimRequest::succeeded);
    story.seconds(2);
    assertThat(story.attempt("A").outcome()).isEqualTo(Outcome.SAVED_ALONE);
    story.settle();
  }

  /** Neither can tell this from the other's death: see journal/survivor-of-two.md. */
  @Test
  void readsGoForwardAtWhateverStepOfAWriteAClusterOfTwoIsSplit() {
    for (int steps = 0; steps < 30; steps++) {
      Story story = Story.of(2);
      story.send("A", SimEdit.Kind.MODIFY);
      for (int step = 0; step < steps; step++) {
        story.cluster.world.scheduler.step(story.cluster.now() + 50 * MILLISECOND);
      }
      story.network("A B");
      List.of("A", "B", "A").forEach(story::read);
      story.settle();
    }
  }
}
