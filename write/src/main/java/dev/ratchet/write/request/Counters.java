package dev.ratchet.write.request;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import dev.ratchet.model.Lists;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.MatchingRule;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Tells the mods that rest on an attribute's old value. */
public final class Counters {
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");

  private Counters() {}

  /** Each type with an increment, or with the delete of a number and the add of its next. */
  public static Set<AttributeType> in(List<Mod> mods) {
    Set<AttributeType> counters = new HashSet<>(0);
    swaps(mods)
        .forEach((type, own) -> {
          if (type.equality() == MatchingRule.INTEGER || stepsUp(own)) {
            counters.add(type);
          }
        });
    for (Mod mod : mods) {
      if (mod.kind() == Mod.Kind.INCREMENT) {
        counters.add(mod.attr().type());
      }
    }
    return counters;
  }

  /** Whether they delete a value of any attribute, and give it another. */
  public static boolean swapAnyValue(List<Mod> mods) {
    return !swaps(mods).isEmpty();
  }

  /**
   * The mods of each type that both loses a named value and gains one, in any order. The delete of
   * an old password is a proof of who asks, which the client's own server checks.
   */
  private static Map<AttributeType, List<Mod>> swaps(List<Mod> mods) {
    if (!Lists.any(mods, Counters::deletes)) {
      return Map.of();
    }
    Map<AttributeType, List<Mod>> byType =
        mods.stream()
            .filter(mod -> !mod.values().isEmpty() && !mod.attr().type().isPassword())
            .collect(groupingBy(mod -> mod.attr().type(), HashMap::new, toList()));
    byType.values().removeIf(own -> own.stream().map(Counters::deletes).distinct().count() < 2);
    return byType;
  }

  /** A counter that is kept as text shows by its step. */
  private static boolean stepsUp(List<Mod> mods) {
    Set<Long> old = numbers(mods.stream().filter(Counters::deletes)).collect(toSet());
    return numbers(mods.stream().filter(mod -> !deletes(mod)))
        .anyMatch(next -> old.contains(next - 1));
  }

  private static Stream<Long> numbers(Stream<Mod> mods) {
    return mods.filter(mod -> mod.values().size() == 1)
        .map(mod -> new String(mod.values().getFirst(), US_ASCII))
        .filter(NUMBER.asMatchPredicate())
        .map(Long::valueOf);
  }

  private static boolean deletes(Mod mod) {
    return mod.kind() == Mod.Kind.DELETE;
  }
}
