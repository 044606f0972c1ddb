package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.SessionWaiter;
import dev.ratchet.replication.Replica;
import dev.ratchet.simulator.world.Fact;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A server of the sites ADG, BEH and CFI brings itself up to date with the others. */
class CatchUpHistoriesTest {
  private final Story story = Story.inSites(9, 3);

  CatchUpHistoriesTest() {
    story.seconds(15);
  }

  @Test
  void aCatchUpBringsWhatAnyOtherSiteHasJustSaved() {
    for (String writer : List.of("G", "H", "I")) {
      for (String reader : List.of("A", "G", "B", "H", "I")) {
        Fact write = story.save(writer);
        assertThat(ask(reader, Replica::catchUp, () -> story.shows(reader, write))).isTrue();
      }
    }
  }

  @Test
  void aCatchUpFailsWhileAnySiteIsOutOfReach() {
    story.cluster.isolate(story.cluster.site("site2"));
    for (int second = 0; second < 10; second++) {
      for (String reader : List.of("G", "H", "I")) {
        assertThat(ask(reader, Replica::catchUp, () -> true)).isFalse();
      }
      story.seconds(1);
    }
    story.settle();
    assertThat(ask("H", Replica::catchUp, () -> true)).isTrue();
  }

  @Test
  void aCatchUpGoesOnWithoutOneServer() {
    story.server("I").pause();
    assertThat(ask("H", Replica::catchUp, () -> true)).isTrue();
  }

  @Test
  void aRefreshFailsAsACutBeginsAndIsExcusedOnceTheSiteIsAlone() {
    story.cluster.isolate(story.cluster.site("site2"));
    assertThat(ask("I", Replica::refresh, () -> true)).isFalse();
    story.seconds(3);
    assertThat(ask("I", Replica::refresh, () -> true)).isTrue();
  }

  @Test
  void refreshesOutlastEachMoveOfTheWanLink() {
    Story two = Story.inSites(6, 2);
    two.seconds(15);
    List<Boolean> answers = new ArrayList<>();
    for (String lost : List.of("B", "A", "D", "C", "B", "F", "A", "E", "B")) {
      for (int step = 0; step < 1000; step++) {
        if (step == 100) {
          two.server(lost).crash();
        }
        for (String asker : List.of("A", "B", "C", "D", "E", "F")) {
          if (!asker.equals(lost)) {
            two.server(asker).replica().refresh(answers::add);
          }
        }
        two.seconds(0.001);
      }
      two.seconds(4);
      assertThat(answers.contains(false)).as("a refresh fails after the loss of " + lost).isFalse();
      two.settle();
    }
  }

  /** Whether the answer is yes, and the condition holds at that moment. */
  private boolean ask(
      String server, BiConsumer<Replica, SessionWaiter> question, BooleanSupplier then) {
    List<Boolean> answers = new ArrayList<>();
    question.accept(story.server(server).replica(), yes -> answers.add(yes && then.getAsBoolean()));
    story.until(() -> !answers.isEmpty());
    return answers.getFirst();
  }
}
