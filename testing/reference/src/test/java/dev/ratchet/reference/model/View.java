package dev.ratchet.reference.model;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What the administrator sees on a server that has certain writes, in a certain hour. */
public final class View {
  public final Tree tree;
  public final int hour;

  private final Values values;
  private final Ends ends;
  private final Map<List<Object>, Map<String, Cell>> shown = new HashMap<>();

  View(List<Write> writes, int hour) {
    Facts facts = new Facts(writes);
    Meanings meanings = new Meanings(facts);
    this.hour = hour;
    tree = new Tree(facts);
    values = new Values(facts, meanings);
    ends = new Ends(facts, meanings);
  }

  /** By key. An entry in the recycle bin has those that it would come back with. */
  public Map<String, Cell> values(String entry, Attribute attribute) {
    List<Object> key = List.of(entry, attribute);
    Map<String, Cell> cells = shown.get(key);
    if (cells == null) {
      cells = attribute == Attribute.MEMBER_END ? endsOf(entry) : plainValues(entry, attribute);
      cells.values().removeIf(cell -> cell.truth() == Truth.NO);
      shown.put(key, cells);
    }
    return cells;
  }

  Truth has(String entry, Attribute attribute, String value) {
    return values(entry, attribute).getOrDefault(attribute.key(value), Cell.ABSENT).truth();
  }

  /** For a request whose answer depends on all of them. */
  List<String> sureValues(String entry, Attribute attribute) {
    return values(entry, attribute).values().stream()
        .filter(cell -> cell.truth().holds())
        .map(cell -> cell.spellings().getFirst())
        .toList();
  }

  /** Whether a member is there, shown or not. */
  Truth stores(String group, Attribute attribute, String member) {
    return values.of(group, attribute).getOrDefault(member, Cell.ABSENT).truth();
  }

  /** Whether a group holds an entry directly. */
  Truth holds(String group, String entry) {
    return has(group, Attribute.MEMBER, entry).or(has(group, Attribute.UNIQUE_MEMBER, entry));
  }

  private Map<String, Cell> plainValues(String entry, Attribute attribute) {
    Map<String, Cell> cells = values.of(entry, attribute);
    if (attribute.syntax == Attribute.Syntax.ENTRY) {
      cells.replaceAll((target, cell) -> cell.onlyIf(shows(target)));
    }
    if (Attribute.MEMBERS.contains(attribute)) {
      cells.replaceAll((member, cell) -> cell.onlyIf(ends.hasEnded(entry, member, hour).not()));
    }
    if (Handles.isNumbered(entry) && tree.name(entry).attribute() == attribute) {
      String key = attribute.key(tree.name(entry).value());
      Cell stored = cells.remove(key);
      String inName = tree.namingValue(entry);
      boolean mayBeRespelt = stored != null && !tree.isLoser(entry);
      List<String> spellings = mayBeRespelt ? with(stored.spellings(), inName) : List.of(inName);
      cells.put(attribute.key(inName), new Cell(Truth.YES, spellings));
    }
    return cells;
  }

  private static List<String> with(List<String> spellings, String another) {
    return Stream.concat(spellings.stream(), Stream.of(another)).distinct().toList();
  }

  private Truth shows(String target) {
    return Name.isOne(target)
        ? tree.isInPlace(Name.parse(target).parent()) ? Truth.YES : Truth.MAYBE
        : Truth.of(tree.isLive(target));
  }

  private Map<String, Cell> endsOf(String group) {
    Map<String, Cell> cells = new LinkedHashMap<>();
    Map<String, Truth> members = new LinkedHashMap<>();
    for (Attribute attribute : Attribute.MEMBERS) {
      values.of(group, attribute).forEach((it, cell) -> members.merge(it, cell.truth(), Truth::or));
    }
    members
        .forEach((member, stored) -> {
          Truth counts = stored.and(ends.hasEnded(group, member, hour).not());
          counts = tree.isLive(member) ? counts : counts.and(Truth.MAYBE);
          for (Map.Entry<Integer, Truth> end : ends.of(group, member).entrySet()) {
            String value = end.getKey() + "@" + member;
            cells.put(value, Cell.sure(value).onlyIf(counts.and(end.getValue())));
            // The earliest counts, and a later one may show beside it.
            counts = counts.and(Truth.MAYBE);
          }
        });
    return cells;
  }
}
