package dev.ratchet.reference.draw;

import dev.ratchet.reference.model.Attribute;
import dev.ratchet.reference.model.Handles;
import dev.ratchet.reference.model.Handles.Kind;
import dev.ratchet.reference.model.Model;
import dev.ratchet.reference.model.Name;
import dev.ratchet.reference.model.Step;
import dev.ratchet.reference.model.View;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws a history from a seed. It often goes back to an entry that it has just touched. */
public final class Draw {
  private static final int STEPS = 80;

  /** The one server that makes conditional writes. */
  private static final String OWNER = "a";

  private static final List<Kind> ORDINARY = List.of(Kind.PERSON, Kind.UNIT, Kind.GROUP);

  private static final List<Attribute> NAMING =
      List.of(Attribute.MEMBER, Attribute.OWNER, Attribute.MANAGER, Attribute.SEE_ALSO);

  private final Dice dice;
  private final Model model = new Model();
  private final List<Step> steps = new ArrayList<>();
  private final List<String> verbs = new ArrayList<>();
  private final List<Attribute> attributes = new ArrayList<>();
  private final List<String> rules = new ArrayList<>();
  private final List<String> servers;
  private final int stepsPerPull;
  private final boolean hoards;
  private final List<String> recent = new ArrayList<>(List.of("g1", "p3"));

  /** The highest number in a handle. */
  private int handles = 3;

  private final List<String> churned = new ArrayList<>();
  private View view;

  private Draw(long seed) {
    dice = new Dice(seed);
    List<Theme> all = List.of(Theme.values());
    List<Theme> themes = new ArrayList<>(List.of(all.get(Math.floorMod(seed, all.size()))));
    // Removals are forgotten only after many writes of one attribute.
    boolean isPure = themes.getFirst() == Theme.REMOVALS;
    while (!isPure && dice.oneIn(2)) {
      themes.add(dice.pick(all.stream().filter(Theme::isQuick).toList()));
      // Its own theme stays the main one.
      themes.add(themes.getFirst());
    }
    for (Theme theme : themes) {
      verbs.addAll(theme.verbs);
      attributes.addAll(
          isPure || dice.oneIn(2) ? theme.attributes : dice.some(theme.attributes, 2));
      rules.addAll(theme.rules);
    }
    servers = Model.SERVERS.subList(0, 2 + dice.below(2));
    stepsPerPull = 3 + dice.below(8);
    hoards = isPure && !dice.oneIn(3);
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
    view = model.view(server);
    if (dice.oneIn(stepsPerPull)) {
      String other = otherThan(server);
      take(server + " pull " + other);
      if (dice.oneIn(2)) {
        take(other + " pull " + server);
      }
    } else if (dice.oneIn(40)) {
      take(server + " wait");
    } else if (dice.oneIn(100)) {
      take(server + " index " + dice.pick(List.of("description", "shadowMax", "sshPublicKey")));
    } else if (!rules.isEmpty() && dice.oneIn(entries(this::isRule).isEmpty() ? 3 : 20)) {
      take(server + " " + rule(server));
    } else if (view.all(Kind.PERSON).size() < 2 && dice.oneIn(2)) {
      // Deletes would otherwise leave the rest of the history nothing to be about.
      act("undelete", server);
    } else {
      act(dice.pick(verbs), server);
    }
  }

  private void act(String verb, String server) {
    if (verb.equals("heal")) {
      Model.HEAL.forEach(pull -> take(pull.toString()));
      return;
    }
    Step step = Step.parse(server + " " + request(verb, server));
    boolean delegates = !view.all(Kind.ACCESS_RULE).isEmpty() && dice.oneIn(3);
    String author = delegates ? entry(Kind.PERSON::has) : Handles.ADMIN;
    take(new Step(server, author, step.verb(), step.words()).toString());
    if (step.says("tree") && dice.oneIn(2)) {
      moveUnaware(dice.pick(view.tree.subtree(step.subject())), server);
    }
  }

  /** Another server moves an entry that is just being deleted. */
  private void moveUnaware(String entry, String deleter) {
    String server = otherThan(deleter);
    view = model.view(server);
    if (ORDINARY.contains(Kind.of(entry))) {
      take(server + " " + rename(entry));
    }
  }

  /** Most requests that would be refused are drawn again. */
  private void take(String line) {
    Step step = Step.parse(line);
    int code = model.take(step).orElse(-1);
    if (code == 0 || (code > 0 && (step.verb().equals("bind") || dice.oneIn(4)))) {
      steps.add(step);
    }
    if (code == 0 && step.verb().equals("bind") && step.words().size() > 2) {
      // The model allows an account one code an hour.
      take(step.server() + " wait");
    }
  }

  private String request(String verb, String server) {
    Predicate<String> ordinary = it -> ORDINARY.contains(Kind.of(it));
    return switch (verb) {
      case "add" -> add(dice.oneIn(2) ? Kind.PERSON : dice.pick(ORDINARY));
      case "add-unit" -> add(Kind.UNIT);
      case "rename" -> rename(entry(ordinary));
      case "rename-unit" -> rename(entry(Kind.UNIT::has));
      case "delete" -> "delete " + entry(ordinary) + (dice.oneIn(2) ? " tree" : "");
      case "delete-unit" -> "delete " + entry(Kind.UNIT::has) + " tree";
      case "undelete" -> "undelete " + among(view.tree.deleted());
      case "bind" -> "bind " + entry(Kind.PERSON::has) + " pw" + (1 + dice.below(2));
      case "code" -> code(entry(Kind.PERSON::has));
      case "modify-url" -> modify(entry(Kind.DYNAMIC_GROUP::has), server);
      case "modify-rule" -> modify(entry(this::isRule), server);
      case "define" -> server.equals(OWNER) ? definition() : "pull " + OWNER;
      case "crowd" -> crowd(server);
      case "churn" -> churn(server);
      case "undo" -> server.equals(OWNER) ? "undo " + recent.getLast() : "pull " + OWNER;
      case "keytab" -> "keytab " + keytabParts();
      case "wait-long" -> "wait 2";
      case "wait" -> verb;
      default -> modify(entryToEdit(), server);
    };
  }

  private String crowd(String server) {
    return model.hasCrowd() || steps.size() < 4
        ? request("add-unit", server)
        : "add k%1$d cn=k%1$d,%2$s %3$d"
            .formatted(++handles, entry(Kind.UNIT::has), dice.oneIn(2) ? 4200 : 1100);
  }

  private String entryToEdit() {
    return !churned.isEmpty() && !dice.oneIn(4)
        ? churned.getLast()
        : entry(it -> !isRule(it) && !chosen(Kind.of(it)).isEmpty());
  }

  /** Real churns are slow. A history of hoards has many, and its first is nearly a full one. */
  private String churn(String server) {
    if (!hoards && churned.size() == 2) {
      return request("modify", server);
    }
    String entry = entry(Kind.PERSON::has);
    String other = otherThan(server);
    take(other + " modify " + entry + " +description=" + other + steps.size());
    churned.add(entry);
    return "churn "
        + entry
        + (!hoards ? "" : churned.size() == 1 ? " hoard 400000" : " hoard 9000");
  }

  private String otherThan(String server) {
    return dice.pick(servers.stream().filter(it -> !it.equals(server)).toList());
  }

  private String keytabParts() {
    return Stream.generate(() -> dice.pick(List.of("aes", "aes", "weak", "foreign", "removed")))
        .limit(1L + dice.below(3))
        .collect(Collectors.joining(" "));
  }

  private String code(String account) {
    String password =
        view.tree.isLive(account)
            ? among(List.copyOf(view.values(account, Attribute.PASSWORD).keySet()))
            : "none";
    return "bind %s %s %d".formatted(account, password, dice.pick(List.of(0, 3)));
  }

  private String definition() {
    String names = dice.pick(List.of("ward|station", "station|ward"));
    return "define " + names + (dice.oneIn(2) ? " exact" : "") + (dice.oneIn(3) ? " no-hours" : "");
  }

  private String add(Kind kind) {
    String parent = parent();
    String entry = kind.letter + String.valueOf(++handles);
    EditDraw draw = new EditDraw(dice, view, entry);
    recent.add(entry);
    return "add %s %s %s"
        .formatted(
            entry,
            newName(kind, rdn(kind) + "," + parent),
            chosen(kind).stream()
                .filter(it -> it != naming(kind) && it != Attribute.MEMBER_END && dice.oneIn(2))
                .map(draw::first)
                .collect(Collectors.joining(" ")));
  }

  private String modify(String entry, String server) {
    boolean conditional = server.equals(OWNER);
    List<Attribute> chosen = chosen(Kind.of(entry));
    if (chosen.isEmpty() || !view.tree.isLive(entry)) {
      return dice.oneIn(4) ? add(dice.pick(ORDINARY)) : "modify " + entry;
    }
    EditDraw draw = new EditDraw(dice, view, entry);
    List<String> words = new ArrayList<>(List.of("modify", entry));
    Attribute edited;
    do {
      edited = dice.pick(chosen);
      words.add(draw.edit(edited, conditional));
    } while (dice.oneIn(4));
    Attribute read = dice.oneIn(3) ? dice.pick(chosen) : edited;
    if (conditional && dice.oneIn(2) && read != Attribute.MEMBER_END && read != Attribute.URL) {
      words.add(draw.condition(read));
    }
    if (dice.oneIn(5)) {
      words.add("permissive");
    }
    return String.join(" ", words);
  }

  private String rule(String server) {
    if (!entries(this::isRule).isEmpty() && dice.oneIn(2)) {
      String rule = entry(this::isRule);
      return dice.oneIn(3) ? "delete " + rule : modify(rule, server);
    }
    String[] parts = dice.pick(rules).split(" ", 2);
    String rule = parts[0] + ++handles;
    String edits =
        parts[1]
            .replace("MEMBER", "+member=" + new EditDraw(dice, view, rule).anyEntry())
            .replace("SCOPE", "+ratchetScope=" + dice.pick(List.of("u1", "u2", "u3")));
    return "add %1$s cn=%1$s,config %2$s".formatted(rule, edits);
  }

  private boolean isRule(String entry) {
    return view.tree.name(entry).parent().equals(Handles.CONFIG);
  }

  private String rename(String entry) {
    int change = view.tree.isLive(entry) ? dice.below(3) : 0;
    String rdn = change == 1 ? view.tree.name(entry).rdn() : rdn(Kind.of(entry));
    String parent = change == 2 ? view.tree.name(entry).parent() : parent();
    return "rename %s %s%s"
        .formatted(
            entry, newName(Kind.of(entry), rdn + "," + parent), dice.oneIn(3) ? " keep" : "");
  }

  private String rdn(Kind kind) {
    return naming(kind) + "=" + dice.pick(EditDraw.namesOf(naming(kind)));
  }

  private static Attribute naming(Kind kind) {
    return EditDraw.attributesOf(kind).getFirst();
  }

  private String parent() {
    return dice.pick(Stream.concat(Stream.of(Handles.BASE), view.all(Kind.UNIT).stream()).toList());
  }

  private List<Attribute> chosen(Kind kind) {
    return EditDraw.attributesOf(kind).stream().filter(attributes::contains).toList();
  }

  private List<String> entries(Predicate<String> wanted) {
    return view.tree.entries().stream().filter(wanted).toList();
  }

  private String entry(Predicate<String> wanted) {
    List<String> entries = entries(wanted);
    String lately = recent.get(recent.size() - 1 - dice.below(2));
    List<String> kin = entries.stream().filter(it -> isKin(it, lately)).toList();
    if (entries.isEmpty() || (entries.contains(lately) && dice.oneIn(2))) {
      return entries.isEmpty() ? "p0" : lately;
    }
    recent.add(dice.pick(kin.isEmpty() || dice.oneIn(2) ? entries : kin));
    return recent.getLast();
  }

  /** Whether one lies below the other on some server. */
  private boolean isKin(String one, String other) {
    return servers.stream()
        .map(server -> model.view(server).tree)
        .anyMatch(tree -> tree.subtree(one).contains(other) || tree.subtree(other).contains(one));
  }

  /** Half of the time, one that a value waits for. */
  private String newName(Kind kind, String other) {
    List<String> awaited =
        view.tree.entries().stream()
            .flatMap(
                entry -> NAMING.stream().flatMap(it -> view.values(entry, it).keySet().stream()))
            .filter(Name::isOne)
            .toList();
    return kind == Kind.PERSON && !awaited.isEmpty() && dice.oneIn(2) ? dice.pick(awaited) : other;
  }

  /** With no choice, it gives what no entry has. The model leaves such a step out. */
  private String among(List<String> choices) {
    return choices.isEmpty() ? "p0" : dice.pick(choices);
  }
}
