package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.schema.Times;
import dev.ratchet.state.MemberEnd;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random edits on both sides of cuts, against a model that knows only what clients asked for and
 * what each had seen. So nothing that servers write by themselves may change the outcome.
 */
class MembershipModelTest extends TimedGroupServers {
  private static final List<String> PEOPLE = List.of(BOB, CAT);

  private sealed interface Fact {}

  /**
   * {@code after} is when the membership before it was over, or 0 if it only repeats an add. Then
   * {@code began} is that one's.
   */
  private record Add(long time, long after, long began) implements Fact {}

  private record Removal(long time) implements Fact {}

  private record End(long at, Add of) implements Fact {}

  private record Lift(End end) implements Fact {}

  /** What one server has heard about one person. */
  private record Heard(Set<Fact> facts) {
    <T> Stream<T> all(Class<T> kind) {
      return facts.stream().filter(kind::isInstance).map(kind::cast);
    }

    Add lastAdd() {
      return all(Add.class).max(Comparator.comparingLong(Add::time)).orElse(new Add(0, 0, 0));
    }

    long lastRemoval() {
      return all(Removal.class).mapToLong(Removal::time).max().orElse(0);
    }

    long end() {
      return all(End.class)
          .filter(end -> !facts.contains(new Lift(end)) && end.at > lastAdd().began)
          .filter(end -> all(Add.class).noneMatch(add -> add.after > end.of.time))
          .mapToLong(End::at)
          .min()
          .orElse(Times.NEVER);
    }

    long overAt() {
      return lastAdd().time > lastRemoval() ? end() : lastRemoval();
    }

    void liftEnds() {
      facts.addAll(all(End.class).map(Lift::new).toList());
    }
  }

  private final Map<List<Object>, Heard> model = new HashMap<>();

  private Heard heard(Fixture at, String person) {
    return model.computeIfAbsent(List.of(at, person), _ -> new Heard(new HashSet<>()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void bothServersShowWhatTheModelDoes(int seed) throws Exception {
    Random random = new Random(seed);
    for (int step = 0; step < 400; step++) {
      Fixture at = random.nextBoolean() ? server : other;
      String person = PEOPLE.get(random.nextInt(PEOPLE.size()));
      if (random.nextInt(12) == 0) {
        healBoth();
      } else {
        // No two ends are equal, and none lies near a write.
        act(at, person, random.nextInt(8), 1000L * random.nextInt(12) + 300 + step);
      }
      check();
    }
    healBoth();
    server.core.rollCall.complete(true);
    while (!server.entry(NURSES).state().attribute(ENDS).values().isEmpty()) {
      pass(60_000);
      Thread.sleep(20);
    }
    heal();
    check();
  }

  private void act(Fixture at, String person, int choice, long duration)
      throws InterruptedException {
    Heard heard = heard(at, person);
    long time = at.core.timeMillis() + 1000;
    boolean isMember = heard.overAt() > time;
    if (choice < 3) {
      Add add =
          isMember ? new Add(time, 0, heard.lastAdd().began) : new Add(time, heard.overAt(), time);
      if (!isMember || choice == 0) {
        heard.liftEnds();
      }
      heard.facts.add(add);
      if (choice == 0) {
        heard.facts.add(new End(time + duration, add));
        edit(at, add(person), endAt(time + duration, person));
      } else {
        edit(at, add(person));
      }
    } else if (!isMember) {
      if (choice == 3) {
        pass(5000);
        awaitLeaving(at, person);
      }
    } else if (choice == 3) {
      heard.facts.add(new Removal(time));
      edit(at, remove(person));
    } else if (choice < 7) {
      heard.liftEnds();
      heard.facts.add(new End(time + duration, heard.lastAdd()));
      edit(at, endAt(time + duration, person));
    } else if (heard.end() != Times.NEVER) {
      heard.liftEnds();
      edit(
          at,
          endsOf(at, person).stream()
              .map(end -> "delete: %1$s|%1$s: %2$s".formatted(ENDS, end))
              .toArray(String[]::new));
    }
  }

  private void healBoth() {
    heal();
    for (String person : PEOPLE) {
      heard(server, person).facts.addAll(heard(other, person).facts);
      heard(other, person).facts.addAll(heard(server, person).facts);
    }
  }

  private void check() {
    for (Fixture at : List.of(server, other)) {
      for (String person : PEOPLE) {
        long over = heard(at, person).overAt();
        assertMember(at, person, over > at.core.timeMillis());
        if (over > at.core.timeMillis()) {
          LongStream shown =
              endsOf(at, person).stream()
                  .mapToLong(
                      end -> MemberEnd.parse(end.getBytes(UTF_8), _ -> Optional.empty()).millis());
          assertThat(shown.min().orElse(Times.NEVER)).isEqualTo(over);
        }
      }
    }
  }
}
