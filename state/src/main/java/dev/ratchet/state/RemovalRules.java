package dev.ratchet.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.MatchingRule;
import dev.ratchet.state.StampedValues.Element;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Removals;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The equality rules under which an attribute's values were removed. A removal ends the spellings
 * that were equal to its value by its own server's rule, whatever the rule becomes.
 *
 * <p>It is all kept among the condensed removals: one hash for each rule that was used, and one for
 * each rule and normal form.
 */
public final class RemovalRules {
  private static final Map<MatchingRule, Long> MARKS = new EnumMap<>(MatchingRule.class);

  static {
    for (MatchingRule rule : MatchingRule.values()) {
      MARKS.put(rule, Removals.hash(prefix(rule)));
    }
  }

  private final Removals condensed;

  /** The version of the last removal under each rule. */
  private final Map<MatchingRule, Long> used = new EnumMap<>(MatchingRule.class);

  RemovalRules(StampedValues set) {
    condensed = set.condensed();
    if (condensed.size() > 0) {
      MARKS.forEach((rule, mark) -> {
        if (condensed.versionOf(mark) >= 0) {
          used.put(rule, condensed.versionOf(mark));
        }
      });
    }
  }

  /** The edit that goes with the removal of these values. */
  public static Edit record(Attr attr, List<byte[]> values) {
    MatchingRule rule = attr.type().rule();
    List<Long> hashes = new ArrayList<>(List.of(Objects.requireNonNull(MARKS.get(rule))));
    values.forEach(value -> hashes.add(hash(rule, value)));
    return new Edit.RemovedSpellings(attr.name(), hashes.stream().distinct().toList());
  }

  /** The version of the last removal that was equal to the value by its own rule, or -1. */
  long lastRemoval(byte[] value) {
    long last = -1;
    for (MatchingRule rule : used.keySet()) {
      last = Math.max(last, condensed.versionOf(hash(rule, value)));
    }
    return last;
  }

  /** Whether the removal is recorded, and not under this rule. */
  boolean wasUnderAnother(Element removal, MatchingRule rule) {
    long version = removal.stamp().placeVersion();
    return anyFrom(version, removal, other -> other != rule)
        && !anyFrom(version, removal, rule::equals);
  }

  private boolean anyFrom(long version, Element element, Predicate<MatchingRule> wanted) {
    for (Map.Entry<MatchingRule, Long> rule : used.entrySet()) {
      if (rule.getValue() >= version
          && wanted.test(rule.getKey())
          && condensed.covers(hash(rule.getKey(), element.value()), version)) {
        return true;
      }
    }
    return false;
  }

  private static long hash(MatchingRule rule, byte[] value) {
    byte[] normal = Objects.requireNonNullElse(rule.normalize(value), value);
    return Removals.hash(new ByteWriter().raw(prefix(rule)).unsignedByte(0).raw(normal).toArray());
  }

  /** The constants' names are part of the format. */
  private static byte[] prefix(MatchingRule rule) {
    return ("\0ratchet-rule " + rule.name()).getBytes(UTF_8);
  }
}
