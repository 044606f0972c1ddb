package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.schema.MatchingRule;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.fixture.WritableStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two servers add and delete spellings of one value and change its attribute's equality rule,
 * mostly cut off from each other. A delete ends the earlier adds that were equal by its own
 * server's rule.
 */
class SpellingsModelTest extends TwoStores {
  private static final List<String> SPELLINGS = List.of("icu", "ICU", "Icu", "lab", "LAB");

  private record Event(String value, boolean present, boolean exact, Set<WritableStore> knownTo) {
    boolean ends(Event add) {
      return !present && (exact ? value.equals(add.value) : value.equalsIgnoreCase(add.value));
    }
  }

  private final List<Event> events = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aDeleteKeepsItsOwnRule(int seed) {
    Random random = new Random(seed);
    save(east, modify(BOB, "add: objectClass|objectClass: extensibleObject"), definition(false));
    exchange();
    for (int step = 0; step < 200; step++) {
      WritableStore server = random.nextBoolean() ? east : west;
      String value = SPELLINGS.get(random.nextInt(SPELLINGS.size()));
      switch (random.nextInt(8)) {
        case 0 -> save(east, definition(!isExact(east)));
        case 1 -> {
          exchange();
          events.forEach(event -> event.knownTo.addAll(List.of(east, west)));
        }
        default -> edit(server, value, !expected(server).contains(normal(server, value)));
      }
      for (WritableStore each : List.of(east, west)) {
        assertThat(each.values(BOB, "ward"))
            .map(shown -> normal(each, shown))
            .as("step %d", step)
            .hasSameElementsAs(expected(each));
      }
    }
  }

  private void edit(WritableStore server, String value, boolean present) {
    save(server, modify(BOB, (present ? "add" : "delete") + ": ward|ward: " + value));
    events.add(new Event(value, present, isExact(server), new HashSet<>(Set.of(server))));
  }

  private Set<String> expected(WritableStore server) {
    List<Event> standing = new ArrayList<>();
    for (Event event : events) {
      if (event.knownTo.contains(server) && event.present) {
        standing.add(event);
      } else if (event.knownTo.contains(server)) {
        standing.removeIf(event::ends);
      }
    }
    return standing.stream().map(add -> normal(server, add.value)).collect(Collectors.toSet());
  }

  private static String normal(WritableStore server, String value) {
    return isExact(server) ? value : value.toLowerCase(Locale.ROOT);
  }

  private static boolean isExact(WritableStore server) {
    return server.directory.schema().type("ward").rule() == MatchingRule.CASE_EXACT;
  }

  private static String definition(boolean exact) {
    return modify(
        "cn=schema",
        "replace: attributeTypes|attributeTypes: ( 1.3.6.1.4.1.32473.1 NAME 'ward' SUP name %s)"
            .formatted(exact ? "EQUALITY caseExactMatch " : ""));
  }
}
