package dev.ratchet.reconcile.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.reconcile.api.Plans.Fate;
import dev.ratchet.reconcile.api.Plans.Presence;
import dev.ratchet.reconcile.api.Plans.Standing;
import dev.ratchet.reconcile.api.Plans.UniqueValue;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Settles who gets the values that a rule makes unique. An entry that cannot have all of an
 * attribute's values keeps those that it has.
 */
final class UniquePlanner {
  private record Spare(String holder, String key) {}

  private final List<Standing> standings;
  private final Map<Spare, UniqueValue> spares = new HashMap<>();
  private final Map<String, List<UniqueValue>> refused = new HashMap<>();

  /** The entries that are {@code barred} get no values, and so give up none. */
  UniquePlanner(List<Standing> all, Set<String> barred) {
    standings = all.stream().filter(entry -> !barred.contains(entry.uuid())).toList();
    for (Standing entry : standings) {
      for (UniqueValue value : entry.uniques()) {
        if (value.fate() == Fate.SPARED && entry.presence() == Presence.LIVE) {
          spares.put(new Spare(entry.uuid(), value.key()), value);
        }
      }
    }
    int before;
    do {
      before = spares.size();
      Map<String, String> promised = new HashMap<>();
      standings.forEach(entry -> decide(entry, promised));
    } while (spares.size() < before);
  }

  private void decide(Standing entry, Map<String, String> promised) {
    for (UniqueValue value : granted(entry)) {
      if (!promised.getOrDefault(value.key(), entry.uuid()).equals(entry.uuid())
          || !value.holders().stream()
              .allMatch(holder -> spares.containsKey(new Spare(holder, value.key())))) {
        refused.computeIfAbsent(entry.uuid(), _ -> new ArrayList<>(1)).add(value);
      }
    }
    granted(entry).forEach(value -> promised.put(value.key(), entry.uuid()));
    entry.uniques().stream()
        .filter(value -> isHeldUp(entry, value))
        .forEach(value -> spares.remove(new Spare(entry.uuid(), value.key())));
  }

  private List<UniqueValue> granted(Standing entry) {
    return entry.uniques().stream()
        .filter(value -> value.fate() != Fate.SPARED && !isHeldUp(entry, value))
        .toList();
  }

  private boolean isHeldUp(Standing entry, UniqueValue value) {
    return refusedTo(entry).stream()
        .anyMatch(
            other -> other.fate() == Fate.NEEDED || other.attribute().equals(value.attribute()));
  }

  List<UniqueValue> refusedTo(Standing entry) {
    return refused.getOrDefault(entry.uuid(), List.of());
  }

  /** See {@link Plan#exchanges}. */
  List<Map<String, Set<String>>> exchanges() {
    Map<String, Set<String>> attributes = new LinkedHashMap<>();
    Map<String, List<String>> awaited = new LinkedHashMap<>();
    for (Standing entry : standings) {
      for (UniqueValue value : granted(entry)) {
        value
            .holders()
            .forEach(holder ->
                attributes.computeIfAbsent(holder, _ -> new TreeSet<>()).add(value.attribute()));
        awaited.computeIfAbsent(entry.uuid(), _ -> new ArrayList<>(1)).addAll(value.holders());
      }
    }
    return Rings.inChanges(awaited, attributes::containsKey).stream()
        .map(change ->
            change.stream()
                .collect(
                    Collectors.toMap(
                        uuid -> uuid, uuid -> Objects.requireNonNull(attributes.get(uuid)))))
        .toList();
  }

  static String taken(UniqueValue value) {
    return "%s %s is taken"
        .formatted(
            value.attribute(), new String(Base64.getDecoder().decode(value.base64()), UTF_8));
  }
}
