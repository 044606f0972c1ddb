package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Fact.End;
import dev.ratchet.reference.model.Fact.EndsCleared;
import dev.ratchet.reference.model.Fact.How;
import dev.ratchet.reference.model.Fact.Value;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Memberships that end, as docs/ldap.md describes them. */
final class Ends {
  private final Facts facts;
  private final Meanings meanings;

  Ends(Facts facts, Meanings meanings) {
    this.facts = facts;
    this.meanings = meanings;
  }

  /** The hours at which a membership may end, the earliest first. */
  Map<Integer, Truth> of(String group, String member) {
    Map<Integer, Truth> hours = new TreeMap<>();
    for (Said<End> end : facts.of(group, End.class)) {
      if (end.fact().member().equals(member)) {
        hours.merge(end.fact().hour(), isCleared(end).not().and(applies(end)), Truth::or);
      }
    }
    hours.values().removeIf(truth -> truth == Truth.NO);
    return hours;
  }

  Truth hasEnded(String group, String member, int hour) {
    return of(group, member).entrySet().stream()
        .filter(end -> end.getKey() <= hour)
        .map(Map.Entry::getValue)
        .reduce(Truth.NO, Truth::or);
  }

  private Truth isCleared(Said<End> end) {
    return facts.of(end.fact().entry(), EndsCleared.class).stream()
        .filter(it -> it.fact().member().equals(end.fact().member()))
        .filter(it -> it.write().isAfter(end.write()) && it.write().saw(end.write()))
        .map(it -> isLostRemoval(it.write(), end.fact()) ? Truth.MAYBE : Truth.YES)
        .reduce(Truth.NO, Truth::or);
  }

  /** Whether the write removed the member, and an add that had not heard of that beats it. */
  private boolean isLostRemoval(Write write, End end) {
    List<Said<Value>> words = wordsOn(end);
    return writesThat(How.REMOVED, words).contains(write)
        && words.stream().anyMatch(it -> it.fact().isPresent() && isRival(it, write, end));
  }

  private boolean isRival(Said<Value> add, Write removal, End end) {
    boolean sameForm =
        add.fact().attribute() == Attribute.MEMBER && add.fact().value().equals(end.member());
    return !add.write().saw(removal)
        && (add.write().isAfter(removal) || (!sameForm && !removal.saw(add.write())));
  }

  private List<Said<Value>> wordsOn(End end) {
    return facts.of(end.entry(), Value.class).stream()
        .filter(it -> Attribute.MEMBERS.contains(it.fact().attribute()))
        .filter(it -> meanings.of(it.fact().value(), it.write()).targets().contains(end.member()))
        .toList();
  }

  /** An end does not pass to a membership that begins after a removal, or after the end itself. */
  private Truth applies(Said<End> end) {
    List<Said<Value>> words = wordsOn(end.fact());
    List<Said<Value>> unseen = words.stream().filter(it -> !end.write().saw(it.write())).toList();
    if (words.stream().map(it -> it.fact().attribute()).distinct().count() > 1) {
      return unseen.stream().allMatch(it -> it.write().saw(end.write())) ? Truth.YES : Truth.MAYBE;
    }
    List<Write> removals = writesThat(How.REMOVED, unseen);
    List<Write> beginnings = writesThat(How.ADDED, unseen);
    if (beginnings.stream()
        .filter(begin -> begin.isAfter(end.write()))
        .anyMatch(
            begin -> begin.hour() >= end.fact().hour() || removals.stream().anyMatch(begin::saw))) {
      return Truth.NO;
    }
    boolean followsOtherEnd =
        facts.of(end.fact().entry(), End.class).stream()
            .filter(other -> other.fact().member().equals(end.fact().member()))
            .anyMatch(
                other -> beginnings.stream().anyMatch(it -> it.hour() >= other.fact().hour()));
    return removals.isEmpty() && !followsOtherEnd ? Truth.YES : Truth.MAYBE;
  }

  private static List<Write> writesThat(How how, List<Said<Value>> words) {
    return words.stream().filter(it -> it.fact().how() == how).map(Said::write).toList();
  }
}
