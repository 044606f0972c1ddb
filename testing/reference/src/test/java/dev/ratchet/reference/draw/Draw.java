package dev.ratchet.reference.draw;

import dev.ratchet.reference.model.Attribute;
import dev.ratchet.reference.model.Handles;
import dev.ratchet.reference.model.Handles.Kind;
import dev.ratchet.reference.model.Model;
import dev.ratchet.reference.model.SignIns;
import dev.ratchet.reference.model.Step;
import dev.ratchet.reference.model.View;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Draws a history from a seed. Each seed keeps to a few verbs and attributes, and goes back to the
 * entries that it has just touched, so that writes meet each other often.
 */
public final class Draw {
  private static final int STEPS = 80;

  /** The highest number in an imported entry's handle. */
  private static final int FOUNDED = 3;

  /** The one server that makes conditional writes. */
  private static final String OWNER = "a";

  private static final List<Kind> KINDS =
      List.of(Kind.PERSON, Kind.UNIT, Kind.GROUP, Kind.DYNAMIC_GROUP);

  private static final List<Kind> RULES =
      List.of(Kind.UNIQUE_RULE, Kind.ACCESS_RULE, Kind.READ_RULE, Kind.POLICY);

  private final Dice dice;
  private final List<Kind> rules;
  private final Model model = new Model();
  private final List<Step> steps = new ArrayList<>();
  private final List<String> verbs = new ArrayList<>(List.of("modify", "modify"));
  private final List<Attribute> attributes;
  private final List<String> servers;
  private final int stepsPerPull;
  private final List<String> recent = new ArrayList<>(List.of("g1", "p1"));
  private int handles = FOUNDED;

  private Draw(long seed) {
    dice = new Dice(seed);
    verbs.addAll(dice.some(List.of("add", "modify", "rename", "delete", "undelete", "bind"), 2));
    rules = dice.oneIn(2) ? dice.some(RULES, 4) : List.of();
    attributes =
        new ArrayList<>(
            dice.some(
                KINDS.stream().flatMap(it -> EditDraw.attributesOf(it).stream()).toList(),
                3 + dice.below(20)));
    if (dice.oneIn(3)) {
      attributes.addAll(List.of(Attribute.MEMBER, Attribute.MEMBER_END));
    }
    if (dice.oneIn(6)) {
      attributes.addAll(List.of(Attribute.URL, Attribute.DESCRIPTION, Attribute.MANAGER));
    }
    if (rules.contains(Kind.POLICY) || rules.contains(Kind.ACCESS_RULE)) {
      attributes.addAll(List.of(Attribute.PASSWORD, Attribute.MEMBER));
      verbs.add("bind");
    }
    servers = Model.SERVERS.subList(0, 2 + dice.below(2));
    stepsPerPull = 3 + dice.below(8);
  }

  public static List<Step> history(long seed) {
    Draw draw = new Draw(seed);
    while (draw.steps.size() < STEPS) {
      draw.next();
    }
    return draw.steps;
  }

  private void next() {
    String server = dice.pick(servers);
    View view = model.view(server);
    if (dice.oneIn(stepsPerPull)) {
      String other = dice.pick(servers.stream().filter(it -> !it.equals(server)).toList());
      take(server + " pull " + other);
      if (dice.oneIn(2)) {
        take(other + " pull " + server);
      }
    } else if (dice.oneIn(25)) {
      take(server + " wait");
    } else if (dice.oneIn(100)) {
      take(server + " index " + dice.pick(List.of("description", "shadowMax", "sshPublicKey")));
    } else if (attributes.contains(Attribute.WARD) && isTimeFor(!view.definesWard())) {
      String names = dice.pick(List.of("ward|station", "station|ward"));
      take(OWNER + " define " + names + (dice.oneIn(2) ? " exact" : ""));
    } else if (!rules.isEmpty() && isTimeFor(view.configuration() == 0)) {
      take(server + " " + rule(view, dice.pick(rules)));
    } else if (attributes.contains(Attribute.URL) && isTimeFor(handles == FOUNDED)) {
      take(server + " " + add(view, Kind.DYNAMIC_GROUP));
    } else {
      String request = request(server, view);
      boolean delegates = !view.all(Kind.ACCESS_RULE).isEmpty() && dice.oneIn(2);
      take(server + (delegates ? "/" + person(view) : "") + " " + request);
    }
  }

  private boolean isTimeFor(boolean firstOfItsKind) {
    return dice.oneIn(firstOfItsKind ? 3 : 25);
  }

  private String person(View view) {
    List<String> people = view.all(Kind.PERSON);
    return people.isEmpty() ? "p1" : dice.pick(people);
  }

  /** Most requests that would be refused are drawn again. */
  private void take(String line) {
    Step step = Step.parse(line);
    int code = model.take(step).orElse(-1);
    if (code == 0 || (code > 0 && (step.verb().equals("bind") || dice.oneIn(4)))) {
      steps.add(step);
    }
  }

  private String request(String server, View view) {
    boolean conditional = server.equals(OWNER);
    String entry = entry(view.tree.entries());
    return switch (dice.pick(verbs)) {
      case "add" -> add(view, dice.oneIn(2) ? Kind.PERSON : dice.pick(KINDS.subList(0, 3)));
      case "rename" ->
          "rename %s %s%s".formatted(entry, newName(view, entry), dice.oneIn(3) ? " keep" : "");
      case "delete" -> "delete " + entry + (dice.oneIn(2) ? " tree" : "");
      case "undelete" ->
          "undelete " + (view.tree.deleted().isEmpty() ? entry : dice.pick(view.tree.deleted()));
      case "bind" -> "bind " + entry(view.all(Kind.PERSON)) + " pw" + (1 + dice.below(2));
      default -> modify(view, entry, conditional);
    };
  }

  private String add(View view, Kind kind) {
    String entry = kind.letter + String.valueOf(++handles);
    EditDraw draw = new EditDraw(dice, view, entry);
    recent.add(entry);
    return "add %s %s,%s %s"
        .formatted(
            entry,
            rdn(kind),
            parent(view),
            chosen(kind).stream()
                .filter(it -> it != naming(kind) && it != Attribute.MEMBER_END && dice.oneIn(2))
                .map(draw::first)
                .collect(Collectors.joining(" ")));
  }

  private String modify(View view, String entry, boolean conditional) {
    List<Attribute> chosen = chosen(Kind.of(entry));
    if (chosen.isEmpty() && !dice.oneIn(20)) {
      return "modify " + entry;
    }
    List<Attribute> among = chosen.isEmpty() ? List.of(Attribute.DESCRIPTION) : chosen;
    EditDraw draw = new EditDraw(dice, view, view.tree.isLive(entry) ? entry : Handles.BASE);
    List<String> words = new ArrayList<>(List.of("modify", entry));
    do {
      words.add(draw.edit(dice.pick(among), conditional));
    } while (dice.oneIn(4));
    Attribute read = dice.pick(among);
    if (conditional
        && dice.oneIn(5)
        && read.syntax != Attribute.Syntax.END
        && read != Attribute.URL) {
      words.add(draw.condition(read));
    }
    if (dice.oneIn(5)) {
      words.add("permissive");
    }
    return String.join(" ", words);
  }

  private String rule(View view, Kind kind) {
    if (!view.all(kind).isEmpty() && !dice.oneIn(3)) {
      String rule = dice.pick(view.all(kind));
      return dice.oneIn(3) ? "delete " + rule : modify(view, rule, false);
    }
    String rule = kind.letter + String.valueOf(++handles);
    String member = " +member=" + new EditDraw(dice, view, rule).anyEntry();
    String scope = " +ratchetScope=" + dice.pick(List.of("u1", "u2", "u3"));
    String terms =
        switch (kind) {
          case UNIQUE_RULE ->
              " +ratchetAttribute=" + dice.pick(List.of("uid", "mail", "displayName", "uid|mail"));
          case ACCESS_RULE ->
              dice.oneIn(5)
                  ? " +ratchetRole=password-reader" + member
                  : " +ratchetRole="
                      + dice.pick(
                          List.of("administrator", "administrator", "help-desk", "personnel"))
                      + member
                      + (dice.oneIn(4) ? "" : scope);
          case READ_RULE ->
              member
                  + scope
                  + (dice.oneIn(2)
                      ? ""
                      : " +ratchetAttribute=" + dice.pick(List.of("description", "manager")));
          default -> member + " +pwdMaxAge=" + 3600 * SignIns.MAX_AGE_HOURS;
        };
    return "add %1$s cn=%1$s,config%2$s".formatted(rule, terms);
  }

  private String newName(View view, String entry) {
    boolean live = view.tree.isLive(entry);
    int change = live ? dice.below(3) : 0;
    return (change == 1 ? view.tree.name(entry).rdn() : rdn(Kind.of(entry)))
        + ","
        + (change == 2 ? view.tree.name(entry).parent() : parent(view));
  }

  private String rdn(Kind kind) {
    String suffix = kind == Kind.DYNAMIC_GROUP ? "-by-url" : "";
    return naming(kind) + "=" + dice.pick(EditDraw.namesOf(naming(kind))) + suffix;
  }

  private static Attribute naming(Kind kind) {
    return EditDraw.attributesOf(kind).getFirst();
  }

  private String parent(View view) {
    return dice.pick(Stream.concat(Stream.of(Handles.BASE), view.all(Kind.UNIT).stream()).toList());
  }

  private List<Attribute> chosen(Kind kind) {
    return EditDraw.attributesOf(kind).stream().filter(attributes::contains).toList();
  }

  private String entry(List<String> candidates) {
    List<String> among = candidates.stream().filter(it -> KINDS.contains(Kind.of(it))).toList();
    String lately = recent.get(recent.size() - 1 - dice.below(2));
    if (among.isEmpty() || (among.contains(lately) && dice.oneIn(2))) {
      return among.isEmpty() ? "p1" : lately;
    }
    recent.add(dice.pick(among));
    return recent.getLast();
  }
}
