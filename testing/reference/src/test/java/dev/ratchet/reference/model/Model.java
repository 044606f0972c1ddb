package dev.ratchet.reference.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * The saved writes of a history, and which of them each server has. All that a server shows is
 * worked out anew from those, so nothing here depends on the order in which they arrived.
 */
public final class Model {
  public static final List<String> SERVERS = List.of("a", "b", "c");

  /** The entries that every history begins with. They are imported. */
  public static final List<Step> FOUNDING =
      Step.parseAll(
          """
          a add u1 ou=icu,base
          a add u2 ou=lab,base
          a add u3 ou=east,u1
          a add p1 uid=ann,u1 +userPassword=pw1 +mail=x +description=x|y +shadowMax=1
          a add p2 uid=bob,u1 +userPassword=pw1 +manager=p1 +sshPublicKey=x
          a add p3 uid=cat,u2 +userPassword=pw2 +displayName=x +seeAlso=uid=dan,u1|p2 +oathSecret=one +oathTOTPTimeStepDrift=3
          a add g1 cn=nurses,base +member=p1|p2|uid=dan,u2 +memberUid=x +owner=p3|uid=ann,u2|uid=bob,u2
          a add g2 cn=staff,u2 +member=g1|p3 +uniqueMember=p1
          a add d1 cn=by-url,base +memberURL=u3?description=x
          """);

  /** After it, each server has every write. */
  public static final List<Step> HEAL = Step.parseAll("a pull b\na pull c\nb pull a\nc pull b");

  /** All that decides what a server shows. */
  public record Position(BitSet writes, int hour) {}

  private final List<Write> writes = new ArrayList<>();
  private final List<Deed> deeds = new ArrayList<>();
  private final Map<String, BitSet> known = new HashMap<>();
  private final Map<Position, View> views = new HashMap<>();
  private final Set<String> added = new HashSet<>();
  private final Set<String> codeUses = new HashSet<>();
  private int hour;

  public Model() {
    SERVERS.forEach(server -> known.put(server, new BitSet()));
    FOUNDING.forEach(this::take);
    SERVERS.forEach(server -> known.get(server).or(known.get("a")));
  }

  public Position position(String server) {
    return new Position((BitSet) known.get(server).clone(), hour);
  }

  public View view(String server) {
    return views.computeIfAbsent(
        position(server), at -> new View(at.writes.stream().mapToObj(writes::get).toList(), hour));
  }

  /** What a server would show that had every write so far. */
  public View viewOfAll() {
    return new View(List.copyOf(writes), hour);
  }

  /** The requests that a server has, oldest first. */
  public List<Deed> deeds(String server) {
    return known.get(server).stream().skip(FOUNDING.size()).mapToObj(deeds::get).toList();
  }

  /** The last of them that concerns an entry. */
  private Optional<Deed> lastDeed(String server, String entry) {
    return deeds(server).reversed().stream().filter(deed -> deed.concerns(entry)).findFirst();
  }

  /** That is a change which no request could make, and so a gap in the history. */
  public boolean hasHoard() {
    return deeds.stream().anyMatch(deed -> deed.step().says("hoard"));
  }

  public boolean hasCrowd() {
    return added.stream().anyMatch(Handles.Kind.CROWD::has);
  }

  /** The result code that the step must get. If it is empty, the step is to be left out. */
  public OptionalInt take(Step step) {
    try {
      switch (step.verb()) {
        case "pull" -> known.get(step.server()).or(known.get(step.subject()));
        case "wait" -> hour += step.words().isEmpty() ? 1 : Integer.parseInt(step.subject());
        case "undo" -> undo(step);
        case "bind" -> bind(step);
        default -> write(step);
      }
      return OptionalInt.of(0);
    } catch (Refused refused) {
      return OptionalInt.of(refused.code);
    } catch (Undecided undecided) {
      return OptionalInt.empty();
    }
  }

  private void bind(Step step) {
    View view = view(step.server());
    Undecided.unless(view.tree.isLive(step.subject()));
    SignIns signIns = new SignIns(view, step.subject());
    String password = step.words().get(1);
    if (step.words().size() == 2) {
      Refused.when(!signIns.with(password).holds(), Refused.INVALID_CREDENTIALS);
      return;
    }
    // A code works once, and the model does not know which step of the hour it is.
    Undecided.unless(!codeUses.contains(hour + step.subject()));
    boolean right = new Codes(view, step.subject()).accepts(Integer.parseInt(step.words().get(2)));
    Refused.when(
        !right || !signIns.withPasswordAndCode(password).holds(), Refused.INVALID_CREDENTIALS);
    codeUses.add(hour + step.subject());
    save(step, Set.of(), List.of());
  }

  private void undo(Step step) {
    Undecided.unless(step.author().equals(Handles.ADMIN) && !hasHoard());
    Undo undo =
        new Undo(
            view(step.server()),
            lastDeed(step.server(), step.subject()).orElseThrow(Undecided::new));
    save(step, undo.tested, undo.facts);
  }

  /** If a request has a fault and lacks a right, either may be named. */
  private static Request byDelegate(View view, Step step) {
    Undecided.unless(
        view.tree.isLive(step.author()) && new SignIns(view, step.author()).password().isPresent());
    Request request;
    try {
      request = new Request(view, step);
    } catch (Refused fault) {
      throw new Undecided();
    }
    new Rights(view, step.author()).check(step);
    return request;
  }

  private void write(Step step) {
    Undecided.unless(!step.verb().equals("add") || !added.contains(step.subject()));
    View view = view(step.server());
    Request request =
        step.author().equals(Handles.ADMIN) ? new Request(view, step) : byDelegate(view, step);
    save(step, request.tested, request.facts);
    added.add(step.subject());
  }

  private void save(Step step, Set<Attribute> tested, List<Fact> facts) {
    View before = view(step.server());
    BitSet seen = position(step.server()).writes;
    known.get(step.server()).set(writes.size());
    writes.add(new Write(writes.size(), hour, seen, tested, facts));
    deeds.add(new Deed(step, before, view(step.server())));
  }
}
