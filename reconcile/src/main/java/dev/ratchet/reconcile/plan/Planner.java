package dev.ratchet.reconcile.plan;

import dev.ratchet.reconcile.api.Plans.Claim;
import dev.ratchet.reconcile.api.Plans.Fate;
import dev.ratchet.reconcile.api.Plans.Move;
import dev.ratchet.reconcile.api.Plans.Place;
import dev.ratchet.reconcile.api.Plans.Presence;
import dev.ratchet.reconcile.api.Plans.Return;
import dev.ratchet.reconcile.api.Plans.Standing;
import dev.ratchet.reconcile.api.Plans.UniqueValue;
import dev.ratchet.reconcile.plan.Plan.Obstacle;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.write.PosixNumber;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Settles the names and numbers of all of a command's entries together. It reads nothing but their
 * standings, so the same standings always give the same plan.
 */
public final class Planner {
  private record Name(String parentUuid, String key) {
    Name(Place place) {
      this(place.parentUuid(), place.key());
    }
  }

  private record Numbered(PosixNumber kind, String value) {}

  private final Map<String, Standing> deleted = new LinkedHashMap<>();
  private final Map<PosixNumber, NumberPlanner> numbers = new EnumMap<>(PosixNumber.class);

  /** What a copy has is not given to an entry that only happened to be deleted with it. */
  private final Map<Name, String> copiedNames = new HashMap<>();

  private final Set<Numbered> copiedNumbers = new HashSet<>();
  private final Set<Name> promisedNames = new HashSet<>();

  /** The entries that wait for the decision on a parent. None of them can be a parent itself. */
  private final Set<String> undecided = new HashSet<>();

  private int circlesMet;
  private final Set<String> amendedFirst = new HashSet<>();
  private final Map<String, Return> returns = new LinkedHashMap<>();
  private final Map<String, List<String>> settled = new HashMap<>();
  private final Map<String, Obstacle> obstacles = new LinkedHashMap<>();

  private final UniquePlanner uniques;

  private Planner(UniquePlanner uniques) {
    this.uniques = uniques;
  }

  /** No entry gives up a unique value for the sake of one that a name or number then bars. */
  public static Plan plan(List<Standing> standings) {
    Map<String, Obstacle> barred = new LinkedHashMap<>();
    while (true) {
      Plan plan = plan(standings, barred);
      int before = barred.size();
      for (Standing entry : standings) {
        if (!entry.uniques().isEmpty()
            && plan.obstacles().get(entry.uuid()) instanceof Obstacle obstacle
            && obstacle.barsValues()) {
          barred.putIfAbsent(entry.uuid(), obstacle);
        }
      }
      if (barred.size() == before) {
        return plan;
      }
    }
  }

  private static Plan plan(List<Standing> standings, Map<String, Obstacle> barred) {
    Planner planner = new Planner(new UniquePlanner(standings, barred.keySet()));
    planner.obstacles.putAll(barred);
    List<Standing> live = new ArrayList<>();
    for (Standing entry : standings) {
      if (entry.presence() == Presence.LIVE) {
        live.add(entry);
      } else {
        planner.noteDeleted(entry);
      }
    }
    for (PosixNumber number : PosixNumber.values()) {
      planner.planNumbers(number, live);
    }
    planner.deleted.values().forEach(planner::bringBack);
    live.forEach(entry -> planner.leaveTakenValues(entry, entry.dn()));
    planner.obstacles.putAll(barred);
    return new Plan(
        planner.uniques.exchanges(),
        planner.amendedFirst,
        planner.numbers.values().stream().flatMap(each -> each.renumberings().stream()).toList(),
        parentsFirst(planner.returns),
        planner.settled,
        planner.obstacles);
  }

  /** By levels, so that the entries of one level can be written at once. */
  private static List<Return> parentsFirst(Map<String, Return> returns) {
    Map<String, Integer> levels = new HashMap<>();
    returns.forEach((uuid, planned) -> levels.put(uuid, Dn.of(planned.dn()).size()));
    return returns.values().stream()
        .sorted(Comparator.comparingInt(planned -> levels.getOrDefault(planned.uuid(), 0)))
        .toList();
  }

  private void noteDeleted(Standing entry) {
    deleted.put(entry.uuid(), entry);
    entry
        .claims()
        .forEach(claim -> copiedNumbers.add(new Numbered(claim.number(), claim.wanted())));
    entry.places().stream()
        .filter(Place::inCopy)
        .forEach(place -> copiedNames.putIfAbsent(new Name(place), entry.uuid()));
  }

  private void planNumbers(PosixNumber number, List<Standing> live) {
    Map<String, Claim> claims = new LinkedHashMap<>();
    for (Standing entry : live) {
      entry.claims().stream()
          .filter(claim -> claim.number() == number)
          .forEach(claim -> claims.put(entry.uuid(), claim));
    }
    NumberPlanner planner = new NumberPlanner(number, claims);
    numbers.put(number, planner);
    for (Standing entry : live) {
      if (!(claims.get(entry.uuid()) instanceof Claim claim)) {
        continue;
      }
      if (claim.wanted().isEmpty()) {
        amendedFirst.add(entry.uuid());
      } else if (!claim.held().isEmpty()) {
        settle(entry, claim);
        if (!planner.moves(entry.uuid())) {
          obstruct(entry.uuid(), new Obstacle(entry.dn(), taken(claim), false));
        }
      } else if (planner.isFree(claim.wanted(), claim.holdersOfWanted())) {
        planner.promise(claim.wanted());
      } else {
        obstruct(entry.uuid(), new Obstacle(entry.dn(), taken(claim), true));
      }
    }
  }

  /** Null if the entry stays deleted. */
  private @Nullable Return bringBack(Standing entry) {
    if (returns.containsKey(entry.uuid()) || obstacles.containsKey(entry.uuid())) {
      return returns.get(entry.uuid());
    } else if (!undecided.add(entry.uuid())) {
      circlesMet++;
      return null;
    }
    int circlesBefore = circlesMet;
    String problem =
        entry.places().isEmpty()
            ? "it is deleted; undelete it, or recover all of it"
            : "its parent is deleted; bring back the parent first";
    for (Place place : entry.places()) {
      if (parentDn(place) instanceof Dn parent) {
        problem = isFree(place, entry) ? put(entry, place, parent) : Undeletes.NAME_TAKEN;
        if (!problem.equals(Undeletes.NAME_TAKEN)) {
          break;
        }
      }
    }
    undecided.remove(entry.uuid());
    // An entry whose parent was undecided is asked again once that is decided.
    if (!problem.isEmpty() && (circlesMet == circlesBefore || undecided.isEmpty())) {
      obstruct(entry.uuid(), new Obstacle(entry.dn(), problem, true));
    }
    return returns.get(entry.uuid());
  }

  /** Null if the parent stays deleted. */
  private @Nullable Dn parentDn(Place place) {
    if (!place.parentDn().isEmpty()) {
      return Dn.of(place.parentDn());
    }
    return deleted.get(place.parentUuid()) instanceof Standing parent
            && bringBack(parent) instanceof Return planned
        ? Dn.of(planned.dn())
        : null;
  }

  private boolean isFree(Place place, Standing entry) {
    Name name = new Name(place);
    return !place.taken()
        && !promisedNames.contains(name)
        && (place.inCopy() || copiedNames.getOrDefault(name, entry.uuid()).equals(entry.uuid()));
  }

  /** Plans the entry's return to a free place. Returns why it cannot come back, or empty. */
  private String put(Standing entry, Place place, Dn parent) {
    for (UniqueValue value : uniques.refusedTo(entry)) {
      if (value.fate() == Fate.NEEDED) {
        return UniquePlanner.taken(value);
      }
    }
    List<Claim> refused = entry.claims().stream().filter(claim -> !canHaveWanted(claim)).toList();
    for (Claim claim : refused) {
      if (entry.presence() == Presence.GONE || !canKeepHeld(claim)) {
        return taken(claim);
      }
    }
    String dn = parent.child(Rdn.of(place.rdn())).toString();
    List<Move> changed = new ArrayList<>(0);
    for (Claim claim : entry.claims()) {
      String value = refused.contains(claim) ? claim.held() : claim.wanted();
      plannerOf(claim).promise(value);
      if (!claim.held().isEmpty() && !claim.wanted().isEmpty()) {
        settle(entry, claim);
      }
      if (!claim.held().isEmpty() && !value.equals(claim.held())) {
        changed.add(new Move(entry.uuid(), claim.number(), value));
      }
    }
    refused.forEach(
        claim -> obstruct(entry.uuid(), new Obstacle(dn, taken(claim), claim.held().isEmpty())));
    leaveTakenValues(entry, dn);
    Set<String> set = new LinkedHashSet<>();
    changed.forEach(move -> set.add(move.number().type().name()));
    List<Rdn> names = List.of(Dn.of(entry.dn()).rdn(), Rdn.of(place.rdn()));
    if (!names.getFirst().equals(names.getLast())) {
      names.forEach(rdn -> rdn.avas().forEach(ava -> set.add(ava.type().name())));
    }
    promisedNames.add(new Name(place));
    returns.put(
        entry.uuid(),
        new Return(entry.uuid(), entry.id(), place.parentUuid(), dn, changed, List.copyOf(set)));
    return "";
  }

  private boolean canHaveWanted(Claim claim) {
    return claim.wanted().isEmpty()
        || plannerOf(claim).isFree(claim.wanted(), claim.holdersOfWanted());
  }

  private boolean canKeepHeld(Claim claim) {
    return claim.held().isEmpty()
        || (plannerOf(claim).isFree(claim.held(), claim.holdersOfHeld())
            && !copiedNumbers.contains(new Numbered(claim.number(), claim.held())));
  }

  private NumberPlanner plannerOf(Claim claim) {
    return Objects.requireNonNull(numbers.get(claim.number()));
  }

  private void leaveTakenValues(Standing entry, String dn) {
    for (UniqueValue value : uniques.refusedTo(entry)) {
      settle(entry, value.attribute());
      obstruct(entry.uuid(), new Obstacle(dn, UniquePlanner.taken(value), false));
    }
  }

  private void settle(Standing entry, Claim claim) {
    settle(entry, claim.number().type().name());
  }

  private void settle(Standing entry, String attribute) {
    settled.computeIfAbsent(entry.uuid(), _ -> new ArrayList<>(1)).add(attribute);
  }

  private void obstruct(String uuid, Obstacle obstacle) {
    obstacles.merge(
        uuid,
        obstacle,
        (one, other) ->
            new Obstacle(
                one.dn(),
                one.text() + "; " + other.text(),
                one.barsValues() || other.barsValues()));
  }

  private static String taken(Claim claim) {
    return claim.number().taken(claim.wanted());
  }
}
