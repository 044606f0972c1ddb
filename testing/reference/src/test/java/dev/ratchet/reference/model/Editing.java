package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Attribute.Merging;
import dev.ratchet.reference.model.Fact.End;
import dev.ratchet.reference.model.Fact.EndsCleared;
import dev.ratchet.reference.model.Fact.How;
import dev.ratchet.reference.model.Fact.Value;
import dev.ratchet.reference.model.Fact.Wiped;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/** One request's edits of one attribute, made in order on what its server shows. */
final class Editing {
  private final View view;
  private final String entry;
  private final Attribute attribute;
  private final Map<String, Cell> before;
  private final Map<String, Cell> now;

  /** The last word on each value that the request names. */
  private final Map<String, Value> words = new LinkedHashMap<>();

  private boolean replaced;

  Editing(View view, String entry, Attribute attribute) {
    this.view = view;
    this.entry = entry;
    this.attribute = attribute;
    before = view.tree.isLive(entry) ? view.values(entry, attribute) : Map.of();
    now = new LinkedHashMap<>(before);
  }

  List<String> resolve(Edit edit) {
    Undecided.unless(attribute != Attribute.WARD || view.definesWard());
    Undecided.unless(attribute != Attribute.HOURS || view.definesHours());
    Undecided.unless(!attribute.isView() || edit.kind() == Edit.Kind.REPLACE);
    List<String> values = edit.values().stream().map(this::resolve).toList();
    Undecided.unless(values.stream().map(this::key).distinct().count() == values.size());
    return values;
  }

  void apply(Edit edit, boolean permissive) {
    List<String> values = resolve(edit);
    switch (edit.kind()) {
      case ADD -> values.forEach(value -> add(value, permissive));
      case DELETE -> {
        if (values.isEmpty()) {
          boolean strict = !permissive && attribute != Attribute.MEMBER_END;
          Refused.when(strict && !hasAny(), Refused.NO_SUCH_ATTRIBUTE);
          Undecided.unless(hasAny());
          replace(values);
        }
        values.forEach(value -> delete(value, permissive));
      }
      case REPLACE -> replace(values);
      case INCREMENT -> {
        Refused.when(!hasAny(), Refused.NO_SUCH_ATTRIBUTE);
        int sum = Integer.parseInt(sureValues().getFirst()) + Integer.parseInt(values.getFirst());
        replace(List.of(String.valueOf(sum)));
      }
      case ASSERT -> throw new IllegalArgumentException("a condition edits nothing");
    }
  }

  boolean has(String value) {
    return now.getOrDefault(key(value), Cell.ABSENT).truth().holds();
  }

  /** The values that the entry did not have. */
  List<String> gained() {
    return now.keySet().stream()
        .filter(key -> words.containsKey(key) && !had(key).holds())
        .toList();
  }

  List<Fact> facts() {
    List<Fact> facts = new ArrayList<>();
    if (attribute.mergesWhole()) {
      List<String> values = sureValues();
      Refused.when(
          attribute.merging == Merging.SINGLE && values.size() > 1, Refused.CONSTRAINT_VIOLATION);
      facts.add(new Wiped(entry, attribute));
      for (String value : values) {
        facts.add(words.getOrDefault(key(value), new Value(entry, attribute, value, How.REPEATED)));
      }
      return facts;
    }
    if (replaced && attribute.merging == Merging.BY_VALUE) {
      facts.add(new Wiped(entry, attribute));
    }
    for (Value word : words.values()) {
      // A delete keeps the equality rule that its own server had.
      boolean anyCase = attribute == Attribute.WARD && !view.keepsCase();
      if (anyCase && had(key(word.value())) != Truth.NO && word.how() != How.REPEATED) {
        Undecided.unless(word.how() == How.REMOVED || replaced);
      }
      if (anyCase && word.how() == How.REMOVED) {
        String upper = word.value().toUpperCase(Locale.ROOT);
        facts.add(new Value(entry, attribute, upper, How.REMOVED));
        facts.add(new Value(entry, attribute, key(upper), How.REMOVED));
      } else {
        facts.add(word);
      }
    }
    return facts;
  }

  /** What edits of members do to ends, given those of the other attribute that holds members. */
  List<Fact> membershipFacts(Editing other) {
    List<Fact> facts = new ArrayList<>();
    for (Value word : words.values()) {
      String member = word.value();
      Undecided.unless(!other.words.containsKey(key(member)));
      if (word.how() != How.REPEATED && !other.has(member)) {
        facts.add(new EndsCleared(entry, member));
        if (view.stores(entry, other.attribute, member).holds()) {
          facts.add(new Value(entry, other.attribute, member, How.REMOVED));
        }
      }
    }
    return facts;
  }

  /** The facts of edits of ends, given the same request's edits of members. */
  List<Fact> endFacts(Predicate<String> isMember) {
    Undecided.unless(!words.isEmpty());
    List<Fact> facts = new ArrayList<>();
    for (Value word : words.values()) {
      String[] parts = word.value().split("@", 2);
      int hour = Integer.parseInt(parts[0]);
      Undecided.unless(hour > view.hour && view.tree.isLive(parts[1]) && isMember.test(parts[1]));
      Undecided.unless(words.keySet().stream().filter(it -> it.endsWith(parts[1])).count() == 1);
      Undecided.unless(
          !replaced || now.keySet().stream().filter(it -> it.endsWith(parts[1])).count() < 2);
      Undecided.unless(word.how() != How.REPEATED);
      facts.add(new EndsCleared(entry, parts[1]));
      if (word.isPresent()) {
        facts.add(new End(entry, parts[1], hour));
      }
    }
    return facts;
  }

  private void add(String value, boolean permissive) {
    Undecided.unless(attribute != Attribute.MEMBER_END || !has(value));
    Undecided.unless(attribute != Attribute.URL || view.hasSoundUrls(entry));
    Undecided.unless(attribute.merging != Merging.AS_MEMBERS || !replaced);
    Undecided.unless(!words.containsKey(key(value)) || !view.hasHadEnds(entry));
    Refused.when(has(value) && !permissive, Refused.VALUE_EXISTS);
    String key = key(value);
    Undecided.unless(!has(value) || now.get(key).spellings().equals(List.of(value)));
    boolean repeats = has(value) && had(key).holds();
    say(value, repeats ? How.REPEATED : How.ADDED);
  }

  private void delete(String value, boolean permissive) {
    Refused.when(!has(value) && !permissive, Refused.NO_SUCH_ATTRIBUTE);
    Undecided.unless(has(value) && had(key(value)).holds());
    say(value, How.REMOVED);
  }

  private void replace(List<String> values) {
    replaced = true;
    if (attribute.merging == Merging.AS_MEMBERS) {
      Undecided.unless(words.isEmpty());
      List<String> keys = values.stream().map(this::key).toList();
      sureValues().stream()
          .filter(old -> !keys.contains(key(old)))
          .forEach(old -> say(old, How.REMOVED));
      values.stream().filter(value -> !has(value)).forEach(value -> say(value, How.ADDED));
    } else {
      words.clear();
      now.clear();
      values.forEach(value -> say(value, How.ADDED));
    }
  }

  private void say(String value, How how) {
    String key = key(value);
    words.put(key, new Value(entry, attribute, value, how));
    if (how == How.REMOVED) {
      now.remove(key);
    } else {
      now.put(key, Cell.sure(value));
    }
  }

  /** A name that an entry has means that entry. */
  private String resolve(String value) {
    if (attribute.syntax != Attribute.Syntax.ENTRY) {
      Undecided.unless(attribute != Attribute.URL || Url.parse(value).isSound(view));
      return value;
    } else if (!Name.isOne(value)) {
      Undecided.unless(view.tree.isLive(value));
      return value;
    }
    Name name = Name.parse(value);
    Undecided.unless(!view.tree.isLive(entry) || !view.tree.parent(entry).equals(Handles.CONFIG));
    Undecided.unless(view.tree.isInPlace(name.parent()));
    return view.tree.holder(name).orElse(value);
  }

  private String key(String value) {
    return view.key(attribute, value);
  }

  private Truth had(String key) {
    return before.getOrDefault(key, Cell.ABSENT).truth();
  }

  private boolean hasAny() {
    return now.values().stream().map(Cell::truth).reduce(Truth.NO, Truth::or).holds();
  }

  private List<String> sureValues() {
    return now.values().stream()
        .filter(cell -> cell.truth().holds())
        .map(cell -> cell.spellings().getFirst())
        .toList();
  }
}
