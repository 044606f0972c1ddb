package dev.ratchet.reference.server;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A route gave a wrong answer. */
public final class Mismatch extends RuntimeException {
  public final String route;

  public Mismatch(String route, String message) {
    super(route + ": " + message);
    this.route = route;
  }

  public static void requireNone(String route, List<String> faults) {
    if (!faults.isEmpty()) {
      throw new Mismatch(route, "\n  " + String.join("\n  ", faults.stream().sorted().toList()));
    }
  }

  public static void requireEqual(String route, Set<String> expected, Set<String> shown) {
    requireNone(
        route,
        Stream.concat(
                expected.stream().filter(line -> !shown.contains(line)).map("lacks "::concat),
                shown.stream().filter(line -> !expected.contains(line)).map("shows "::concat))
            .toList());
  }
}
