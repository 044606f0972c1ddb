package dev.ratchet.reference.model;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a search of everything must show, as lines such as {@code p1 mail: x}. */
public final class Expected {
  private static final Set<String> JUDGED =
      Stream.concat(
              Stream.of("dn", "memberOf", "hasSubordinates"),
              Stream.of(Attribute.values()).map(attribute -> attribute.ldapName))
          .collect(Collectors.toSet());

  /** One line of each must show. */
  private final List<List<String>> required = new ArrayList<>();

  private final Set<String> allowed = new LinkedHashSet<>();

  /** The starts of lines whose ends are open. */
  private final List<String> allowedStarts = new ArrayList<>();

  private final View view;
  private final Visibility visibility;

  public Expected(View view, String reader) {
    this.view = view;
    visibility = new Visibility(view, reader);
    view.tree.entries().forEach(this::expect);
  }

  private void expect(String entry) {
    Tree tree = view.tree;
    Truth visible = visibility.ofEntry(entry);
    expect(entry, "dn", visible, List.of(tree.dn(entry)));
    Truth hasChildren =
        tree.children(entry).stream().map(visibility::ofEntry).reduce(Truth.NO, Truth::or);
    expect(entry, "hasSubordinates", visible.and(hasChildren), List.of("TRUE"));
    expect(entry, "hasSubordinates", visible.and(hasChildren.not()), List.of("FALSE"));
    for (Attribute attribute : Attribute.values()) {
      view.values(entry, attribute).values().forEach(cell -> expect(entry, attribute, cell));
    }
    if (!view.hasSoundUrls(entry)) {
      allowedStarts.add(line(entry, Attribute.URL.ldapName, ""));
    }
    if (view.hasHad(entry, Attribute.SCOPE) && view.values(entry, Attribute.SCOPE).isEmpty()) {
      allowedStarts.add(line(entry, Attribute.SCOPE.ldapName, ""));
    }
    for (String group : tree.entries()) {
      if (view.holds(group, entry) != Truth.NO) {
        Truth shown = view.holds(group, entry).and(visibility.ofMembership(group, entry));
        expect(entry, "memberOf", shown, List.of(tree.dn(group)));
      }
    }
  }

  public static String line(String entry, String attribute, String value) {
    return entry + " " + attribute + ": " + value;
  }

  /** Each begins with "lacks" or "shows". */
  public List<String> faultsOf(Set<String> shown) {
    Set<String> lines = shown.stream().map(Expected::normal).collect(Collectors.toSet());
    return Stream.concat(
            required.stream()
                .filter(choices -> choices.stream().noneMatch(lines::contains))
                .map(choices -> "lacks " + String.join(" or ", choices)),
            lines.stream()
                .filter(line -> isJudged(line) && !allowed.contains(line))
                .filter(line -> allowedStarts.stream().noneMatch(line::startsWith))
                .map(line -> "shows " + line))
        .toList();
  }

  /** A value that names an entry may keep the letter case that it was written in. */
  public static String normal(String line) {
    int colon = line.indexOf(':');
    return line.indexOf('=') < 0 || attributeOf(line).equals("dn")
        ? line
        : line.substring(0, colon) + line.substring(colon).toLowerCase(Locale.ROOT);
  }

  /** Whether the model has a say on it. */
  public static boolean isJudged(String line) {
    return Handles.isNumbered(entryOf(line)) && JUDGED.contains(attributeOf(line));
  }

  public static String entryOf(String line) {
    return line.substring(0, line.indexOf(' '));
  }

  public static String attributeOf(String line) {
    return line.substring(line.indexOf(' ') + 1, line.indexOf(':'));
  }

  private void expect(String entry, Attribute attribute, Cell cell) {
    String first = cell.spellings().getFirst();
    if (Name.isOne(first) && !view.tree.isInPlace(Name.parse(first).parent())) {
      allowedStarts.add(normal(line(entry, attribute.ldapName, Name.parse(first).rdn())));
    } else if (attribute != Attribute.URL || view.hasSoundUrls(entry)) {
      List<String> texts =
          cell.spellings().stream().map(value -> Texts.shown(view.tree, attribute, value)).toList();
      Truth shown = cell.truth().and(visibility.ofValue(entry, attribute, first));
      expect(entry, attribute.ldapName, shown, texts);
    }
  }

  private void expect(String entry, String attribute, Truth truth, List<String> spellings) {
    List<String> lines =
        spellings.stream().map(text -> normal(line(entry, attribute, text))).toList();
    if (truth != Truth.NO) {
      allowed.addAll(lines);
    }
    if (truth == Truth.YES) {
      required.add(lines);
    }
  }
}
