package dev.ratchet.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.RulePeriod;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.StampedValues.Element;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Removals;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Keeps removed values from piling up in a record. Each step is an edit that rides on the entry's
 * next write, so every server takes it alike.
 */
public final class RemovedValues {
  /** Of one entry's removed values and their stamps, before they are condensed. */
  static final int MAX_SPELLED_OUT_BYTES = 4096;

  /** Past this they are condensed even if a server is away, and so are definitions. */
  private static final int MAX_UNSETTLED_BYTES = 256 << 10;

  /** In place of a value's hash, it has the version of the last that was condensed like that. */
  private static final long UNSETTLED = 0;

  /** Likewise, the version before which the removals were forgotten. A later replace ends it. */
  private static final long FORGOTTEN = 1;

  /** The same, if they were forgotten without waiting for the servers that had left. */
  private static final long FORGOTTEN_EARLY = 2;

  private static final int STAMP_BYTES = 48;

  private RemovedValues() {}

  /**
   * The edits that are due, which are usually none. They change no live value.
   *
   * @param settled the version up to which every server's edits of an attribute are here. A later
   *     removal of a value that named no entry may have yet to meet an add in another form, which
   *     is costly to find by its hash.
   */
  public static List<Edit> tidying(
      EntryState state, Schema schema, ToLongFunction<StampedValues> settled) {
    long bytes = spelledOutBytes(state);
    if (bytes <= MAX_SPELLED_OUT_BYTES) {
      return List.of();
    }
    List<Edit> edits = new ArrayList<>();
    for (AttributeState attribute : state.attributes) {
      if (attribute instanceof StampedValues set && !isHistory(set, bytes)) {
        boolean waits = set.elements().stream().anyMatch(Spellings::isWaitingRemoval);
        condense(
            set,
            schema,
            waits ? settled.applyAsLong(set) : Long.MAX_VALUE,
            bytes > MAX_UNSETTLED_BYTES,
            edits);
      }
    }
    return edits;
  }

  /** Whether a later removal in another form may have been condensed before the value came. */
  public static boolean mayHaveMissed(StampedValues set, Element element) {
    return element.present()
        && set.condensed().covers(UNSETTLED, element.stamp().placeVersion() + 1);
  }

  /** Removed definitions tell what their names meant, and since when a rule has held. */
  private static boolean isHistory(StampedValues set, long bytes) {
    return bytes <= MAX_UNSETTLED_BYTES && isDefinitions(set);
  }

  /** Some of their removals are needed for good, so they are never forgotten. */
  public static boolean isDefinitions(StampedValues set) {
    return set.name().equals(Types.ATTRIBUTE_TYPES.name());
  }

  private static long spelledOutBytes(EntryState state) {
    long bytes = 0;
    for (AttributeState attribute : state.attributes) {
      if (attribute instanceof StampedValues set) {
        for (Element element : set.elements()) {
          bytes += element.present() ? 0 : element.value().length + STAMP_BYTES;
        }
      }
    }
    return bytes;
  }

  private static void condense(
      StampedValues set, Schema schema, long settled, boolean full, List<Edit> edits) {
    AttributeType type = schema.attr(set.name()).type();
    Set<String> needed = isDefinitions(set) ? schema.definitionsThatDateNames() : Set.of();
    SortedMap<Long, Long> versions = new TreeMap<>();
    RemovalRules rules = new RemovalRules(set);
    for (Element element : set.elements()) {
      if (!needed.isEmpty() && needed.contains(new String(element.value(), UTF_8))) {
        continue;
      }
      if (Spellings.isWaitingRemoval(element) && element.stamp().placeVersion() > settled) {
        if (!full) {
          continue;
        }
        versions.merge(UNSETTLED, element.stamp().placeVersion(), Math::max);
      }
      if (!element.present()) {
        versions.merge(set.hash(element.value()), element.stamp().placeVersion(), Math::max);
      }
      if (Spellings.ruleOf(element, type, rules) instanceof RulePeriod period
          && !Edit.perValue(set.name())) {
        // One less, since the same change may have added the value in another spelling.
        long earlier = element.stamp().placeVersion() - 1;
        versions.merge(Removals.hash(period.normalize(element.value())), earlier, Math::max);
      }
    }
    if (!versions.isEmpty()) {
      edits.add(new Edit.Condense(set.name(), Removals.of(versions)));
    }
  }

  /**
   * Ends the removals before a version, and with them any edit up to it that the set lacks.
   *
   * @param early whether a server that has left may still hold such edits
   * @param ended the values that have been removed under one of the attribute's names, and are
   *     still stored under another. Their removals are made again.
   */
  public static List<Edit> forget(
      StampedValues set, AttributeType type, long version, boolean early, List<byte[]> ended) {
    List<Long> kept =
        new ArrayList<>(early ? List.of(FORGOTTEN, FORGOTTEN_EARLY) : List.of(FORGOTTEN));
    ended.forEach(value -> kept.add(set.hash(value)));
    return List.of(
        new Edit.Restate(
            set.name(),
            version,
            Stream.concat(Spellings.standing(set, type).stream(), coveredFromAfter(version, set))
                .filter(element -> element.stamp().placeVersion() <= version)
                .map(Element::value)
                .toList()),
        new Edit.Condense(set.name(), Removals.of(kept, version)));
  }

  /** The values that must be there again if a rename after that version loses. */
  private static Stream<Element> coveredFromAfter(long version, StampedValues set) {
    List<Element> words = set.words();
    return words.isEmpty() || words.getLast().stamp().placeVersion() <= version
        ? Stream.empty()
        : words.stream().filter(word -> word.present() && set.isCovered(word));
  }

  /** The version up to which an early {@link #forget} has ended unseen edits, or -1. */
  public static long forgottenEarly(Removals removals) {
    return removals.versionOf(FORGOTTEN_EARLY);
  }

  /** Whether what looks like the set's last replace came from {@link #forget}. */
  public static boolean hasForgotten(StampedValues set) {
    return set.condensed().versionOf(FORGOTTEN) >= 0;
  }
}
