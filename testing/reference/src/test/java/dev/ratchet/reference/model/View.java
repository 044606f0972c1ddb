package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Fact.Defined;
import dev.ratchet.reference.model.Fact.How;
import dev.ratchet.reference.model.Fact.Value;
import dev.ratchet.reference.model.Handles.Kind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the administrator sees on a server that has certain writes, in a certain hour. */
public final class View {
  public final Tree tree;
  public final int hour;

  private final Facts facts;
  private final Meanings meanings;
  private final Values values;
  private final Ends ends;
  private final Map<List<Object>, Map<String, Cell>> shown = new HashMap<>();

  View(List<Write> writes, int hour) {
    facts = new Facts(writes);
    meanings = new Meanings(facts);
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
    return values(entry, attribute).getOrDefault(key(attribute, value), Cell.ABSENT).truth();
  }

  Truth hasAny(String entry, Attribute attribute) {
    return values(entry, attribute).values().stream().map(Cell::truth).reduce(Truth.NO, Truth::or);
  }

  /** Whether one of the account's policies has that setting. */
  Truth hasPolicy(String account, Attribute setting) {
    return all(Kind.POLICY).stream()
        .map(policy -> hasAny(policy, setting).and(reaches(policy, account)))
        .reduce(Truth.NO, Truth::or);
  }

  public List<String> all(Kind kind) {
    return tree.entries().stream().filter(kind::has).toList();
  }

  public boolean definesWard() {
    return !facts.of(Handles.SCHEMA, Defined.class).isEmpty();
  }

  public boolean definesHours() {
    return !definesWard() || facts.of(Handles.SCHEMA, Defined.class).getLast().fact().hasHours();
  }

  public boolean takesTickets() {
    return !facts.of(Handles.SCHEMA, Fact.Keyed.class).isEmpty();
  }

  /** Of {@link Attribute#WARD}. */
  public boolean keepsCase() {
    return !definesWard() || facts.of(Handles.SCHEMA, Defined.class).getLast().fact().keepsCase();
  }

  /** Equal for the spellings that this server takes for one value. */
  public String key(Attribute attribute, String value) {
    boolean ignoresCase = attribute == Attribute.WARD && !keepsCase();
    return ignoresCase ? value.toLowerCase(Locale.ROOT) : attribute.key(value);
  }

  /** How many facts it has about the schema and the rules. */
  public int configuration() {
    return Stream.concat(
            Stream.of(Handles.SCHEMA),
            facts.entries().stream().filter(it -> tree.name(it).parent().equals(Handles.CONFIG)))
        .mapToInt(entry -> facts.of(entry, Fact.class).size())
        .sum();
  }

  List<Said<Fact>> factsOf(String entry) {
    return facts.of(entry, Fact.class);
  }

  public boolean hasHadEnds(String group) {
    return !facts.of(group, Fact.End.class).isEmpty();
  }

  /**
   * The lines of the ends that have come for deleted members. Each shows unless some server had
   * saved its coming before it heard of the delete, which no request decides.
   */
  public List<String> lingeringEnds() {
    Attribute attribute = Attribute.MEMBER_END;
    return tree.entries().stream()
        .flatMap(group ->
            values(group, attribute).keySet().stream()
                .filter(end -> Integer.parseInt(end.split("@", 2)[0]) <= hour)
                .filter(end -> !tree.isLive(end.split("@", 2)[1]))
                .map(end ->
                    Expected.line(group, attribute.ldapName, Texts.shown(tree, attribute, end))))
        .toList();
  }

  boolean hasHad(String entry, Attribute attribute) {
    return facts.of(entry, Value.class).stream().anyMatch(it -> it.fact().attribute() == attribute);
  }

  /** The writes of an attribute that merges whole, oldest first. */
  List<Write> replaces(String entry, Attribute attribute) {
    return facts.of(entry, Fact.Wiped.class).stream()
        .filter(it -> it.fact().attribute() == attribute)
        .map(Said::write)
        .toList();
  }

  /** The writes that gave an entry a value which it did not have. */
  List<Write> additions(String entry, Attribute attribute, String value) {
    return facts.of(entry, Value.class).stream()
        .filter(it -> it.fact().equals(new Value(entry, attribute, value, How.ADDED)))
        .map(Said::write)
        .toList();
  }

  /** Whether a group holds an entry, at any depth. */
  public Truth reaches(String group, String entry) {
    return chain(group, entry, this::holds);
  }

  /** Whether a deleted group or rule could bring an access rule back to the entry. */
  boolean mayRegainRule(String entry) {
    return rulesOver(entry, _ -> true).size() > rulesOver(entry, tree::isLive).size();
  }

  private List<String> rulesOver(String entry, Predicate<String> through) {
    Set<String> reached = new HashSet<>(Set.of(entry));
    Deque<String> open = new ArrayDeque<>(reached);
    for (String inner = open.poll(); inner != null; inner = open.poll()) {
      for (String outer : facts.entries()) {
        String member = inner;
        if (through.test(outer)
            && Attribute.MEMBERS.stream().anyMatch(list -> stores(outer, list, member) != Truth.NO)
            && reached.add(outer)) {
          open.add(outer);
        }
      }
    }
    return reached.stream().filter(Kind.ACCESS_RULE::has).toList();
  }

  /**
   * The same as {@link #reaches} by values that give rights: their entries had their names when
   * they were written.
   */
  public Truth admits(String group, String entry) {
    return chain(
        group,
        entry,
        (outer, inner) -> holds(outer, inner).and(isTrusted(outer, Attribute.MEMBERS, inner)));
  }

  /** The same without mailing lists. */
  public Truth givesToken(String group, String entry) {
    return chain(
        group,
        entry,
        (outer, inner) ->
            holds(outer, inner)
                .and(has(outer, Attribute.GROUP_TYPE, Attribute.MAILING_LIST).not()));
  }

  private Truth chain(String top, String entry, BiFunction<String, String, Truth> link) {
    Map<String, Truth> within = new HashMap<>();
    List<String> holders = Stream.concat(all(Kind.GROUP).stream(), Stream.of(top)).toList();
    holders.forEach(group -> within.put(group, link.apply(group, entry)));
    for (Map<String, Truth> last = Map.of(); !last.equals(within); ) {
      last = Map.copyOf(within);
      last.forEach((inner, truth) -> {
        for (String outer : truth == Truth.NO ? List.<String>of() : holders) {
          within.merge(outer, truth.and(link.apply(outer, inner)), Truth::or);
        }
      });
    }
    return within.get(top).and(Truth.of(tree.isLive(top)));
  }

  Truth isTrusted(String group, List<Attribute> attributes, String member) {
    List<Truth> byEachValue =
        facts.of(group, Value.class).stream()
            .filter(it -> attributes.contains(it.fact().attribute()) && it.fact().isPresent())
            .flatMap(it -> {
              Meanings.Meaning meaning = meanings.of(it.fact().value(), it.write());
              boolean older = meaning.since().stream().anyMatch(take -> take.saw(it.write()));
              Truth trusted =
                  it.fact().value().equals(member) ? Truth.YES : older ? Truth.NO : Truth.MAYBE;
              return meaning.targets().contains(member) ? Stream.of(trusted) : Stream.empty();
            })
            .distinct()
            .toList();
    return byEachValue.size() == 1 ? byEachValue.getFirst() : Truth.MAYBE;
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
    Map<String, Cell> cells = new LinkedHashMap<>();
    values
        .of(entry, attribute)
        .forEach((value, cell) -> cells.merge(key(attribute, value), cell, Cell::or));
    if (attribute == Attribute.MEMBER && Kind.DYNAMIC_GROUP.has(entry)) {
      values(entry, Attribute.URL)
          .forEach((url, cell) -> {
            for (String other : tree.entries()) {
              Truth found = cell.truth().and(Url.parse(url).finds(this, other));
              cells.merge(other, Cell.sure(other).onlyIf(found), Cell::or);
            }
          });
    }
    if (attribute == Attribute.URL && !hasSoundUrls(entry)) {
      cells.replaceAll((_, cell) -> cell.onlyIf(Truth.MAYBE));
    }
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
      cells.put(attribute.key(inName), Cell.sure(inName).or(mayBeRespelt ? stored : Cell.ABSENT));
    }
    return cells;
  }

  /** If not, two URLs may have come to mean the same. */
  boolean hasSoundUrls(String group) {
    return facts.of(group, Value.class).stream()
        .filter(it -> it.fact().attribute() == Attribute.URL)
        .allMatch(it -> Url.parse(it.fact().value()).isSound(this));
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
    members.forEach((member, stored) -> {
      Truth counts = stored.and(ends.hasEnded(group, member, hour).not());
      counts = tree.isLive(member) ? counts : Truth.MAYBE;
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
