package dev.ratchet.reconcile.plan;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.write.Claim;
import dev.ratchet.write.request.JointPart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds which of a command's steps can be made, and in which order. Steps that wait for each other
 * form a group, which is one change. It only reads.
 */
public final class Exchanges {
  private final Directory directory;
  private final Map<Long, EntryStep> steps = new LinkedHashMap<>();
  private final Map<Long, String> obstacles = new TreeMap<>();

  /** What several steps want. */
  private final Set<Object> contested = new HashSet<>();

  /** For each step that can be made, those that cannot come after it. */
  private final Map<Long, List<Long>> awaited = new LinkedHashMap<>();

  /** Of two steps that want the same, the one that is given first gets it. */
  public Exchanges(Directory directory, Collection<EntryStep> given) {
    this.directory = directory;
    given.forEach(step -> steps.put(step.id(), step));
    while (findObstacles() || findRivals() || findLoops()) {
      awaited.clear();
    }
  }

  /** By entry, why its step cannot be made. */
  public Map<Long, String> obstacles() {
    return obstacles;
  }

  public @Nullable EntryStep stepOf(long id) {
    return steps.get(id);
  }

  /** Whether an entry whose step is not made can have that value all the same. */
  public boolean isFreeFor(long id, Claim claim) {
    return !contested.contains(claim.key())
        && steps.get(id) instanceof EntryStep step
        && step.needs().stream()
            .anyMatch(need -> need.key().equals(claim.key()) && need.holders().length == 0);
  }

  /** Once the steps are made. */
  public boolean isLive(long id) {
    return possible(id) instanceof EntryStep step
        ? step.fate() != JointPart.Fate.GOES
        : id == EntryId.LOST_AND_FOUND || directory.get(id) != null;
  }

  /** The name after the steps, or else the last that it had. Making them does not change it. */
  public Dn dnOf(long id) {
    if (possible(id) instanceof EntryStep step && (step.name() != null || !isLive(id))) {
      return dnOf(Objects.requireNonNullElse(step.name(), step.from()));
    } else if (directory.get(id) instanceof Entry live) {
      return steps.isEmpty() || live.parentId() == EntryId.NONE
          ? live.dn()
          : dnOf(live.parentId()).child(live.dn().rdn());
    }
    return steps.get(id) instanceof EntryStep step && isLive(step.from().parent())
        ? dnOf(step.from())
        : new RecycleBin(directory).nameOf(id);
  }

  public Dn dnOf(Name name) {
    return dnOf(name.parent()).child(Rdn.of(name.rdn()));
  }

  /**
   * The groups of one wave can be made at once. An edit that no other step bears on is in none, and
   * can be made at any time.
   */
  public List<List<List<Long>>> waves() {
    Set<Long> needed = new HashSet<>();
    awaited.values().forEach(needed::addAll);
    Map<Long, Group> groups = new HashMap<>();
    List<List<List<Long>>> waves = new ArrayList<>();
    for (List<Long> ring : Rings.of(awaited)) {
      Set<Group> earlier =
          ring.stream()
              .flatMap(id -> awaitedBy(id).stream())
              .flatMap(id -> Stream.ofNullable(groups.get(id)))
              .collect(Collectors.toSet());
      long first = ring.getFirst();
      if (!needed.contains(first) && earlier.isEmpty() && !requireStep(first).moves()) {
        continue;
      }
      Group group =
          earlier.size() == 1 && continuesChain(earlier.iterator().next(), ring)
              ? earlier.iterator().next()
              : newGroup(earlier, waves);
      group.ids.addAll(ring);
      ring.forEach(id -> groups.put(id, group));
    }
    return waves;
  }

  private static final class Group {
    final int wave;
    final List<Long> ids = new ArrayList<>(1);

    Group(int wave) {
      this.wave = wave;
    }
  }

  private static Group newGroup(Set<Group> earlier, List<List<List<Long>>> waves) {
    Group group = new Group(earlier.stream().mapToInt(other -> other.wave + 1).max().orElse(0));
    if (group.wave == waves.size()) {
      waves.add(new ArrayList<>());
    }
    waves.get(group.wave).add(group.ids);
    return group;
  }

  /** A chain needs no group, but would otherwise take a wave for each step. */
  private boolean continuesChain(Group group, List<Long> ring) {
    long last = group.ids.getLast();
    return ring.size() == 1
        && group.ids.size() < Rings.STEPS_A_CHANGE
        && requireStep(ring.getFirst()).needs().stream()
            .anyMatch(need -> Arrays.stream(need.holders()).anyMatch(holder -> holder == last))
        && Stream.of(last, ring.getFirst())
            .allMatch(id -> requireStep(id).fate() == JointPart.Fate.STAYS);
  }

  private List<Long> awaitedBy(long id) {
    return awaited.getOrDefault(id, List.of());
  }

  private EntryStep requireStep(long id) {
    return Objects.requireNonNull(steps.get(id));
  }

  private @Nullable EntryStep possible(long id) {
    return obstacles.containsKey(id) ? null : steps.get(id);
  }

  /** Works out what each step waits for. Says whether it has found any new obstacle. */
  private boolean findObstacles() {
    int before = obstacles.size();
    Map<Long, List<Long>> waiters = new HashMap<>();
    Deque<Long> unchecked = new ArrayDeque<>(steps.keySet());
    while (unchecked.poll() instanceof Long id) {
      if (possible(id) instanceof EntryStep step) {
        List<Long> others = new ArrayList<>(0);
        if (obstacleOf(step, others) instanceof String obstacle) {
          obstacles.put(id, obstacle);
          unchecked.addAll(waiters.getOrDefault(id, List.of()));
        } else if (awaited.put(id, others) == null) {
          others.forEach(other -> waiters.computeIfAbsent(other, _ -> new ArrayList<>(1)).add(id));
        }
      }
    }
    return obstacles.size() > before;
  }

  private @Nullable String obstacleOf(EntryStep step, List<Long> others) {
    if (step.name() instanceof Name name) {
      if (!isLive(name.parent())) {
        return "its parent is deleted";
      } else if (possible(name.parent()) instanceof EntryStep parent
          && parent.fate() == JointPart.Fate.RETURNS) {
        others.add(parent.id());
      }
    }
    for (EntryStep.Need need : step.needs()) {
      for (long holder : need.holders()) {
        if (!(possible(holder) instanceof EntryStep other && other.frees().contains(need.key()))) {
          return need.refusal();
        }
        others.add(holder);
      }
    }
    if (step.fate() == JointPart.Fate.GOES && step.hasChildren()) {
      for (long child : directory.children(step.id(), Integer.MAX_VALUE)) {
        if (!(possible(child) instanceof EntryStep other && other.leaves(step.id()))) {
          return "it has entries below it";
        }
        others.add(child);
      }
    }
    return null;
  }

  private boolean findRivals() {
    int before = obstacles.size();
    Map<Object, EntryStep.Need> promised = new HashMap<>();
    for (long id : awaited.keySet()) {
      List<EntryStep.Need> needs = requireStep(id).needs();
      for (EntryStep.Need need : needs) {
        if (promised.get(need.key()) instanceof EntryStep.Need other
            && other.source().clashesWith(need.source())) {
          contested.add(need.key());
          obstacles.putIfAbsent(id, need.refusal());
        }
      }
      if (!obstacles.containsKey(id)) {
        needs.forEach(need -> promised.put(need.key(), need));
      }
    }
    return obstacles.size() > before;
  }

  /** An entry that takes others along must also wait until its new parent is out from below it. */
  private boolean findLoops() {
    int before = obstacles.size();
    for (var each : awaited.entrySet()) {
      EntryStep step = requireStep(each.getKey());
      Set<Long> passed = new HashSet<>();
      long at = step.name() instanceof Name name ? name.parent() : EntryId.NONE;
      while (at != EntryId.NONE && at != step.id() && passed.add(at)) {
        if (possible(at) instanceof EntryStep above && above.name() instanceof Name name) {
          if (step.hasChildren() && name.parent() != above.from().parent()) {
            each.getValue().add(at);
          }
          at = name.parent();
        } else {
          at = directory.get(at) instanceof Entry live ? live.parentId() : EntryId.NONE;
        }
      }
      if (at == step.id() && step.name() != null && step.leaves(step.from().parent())) {
        obstacles.put(at, "its parent lies below it");
      } else if (at == step.id() && step.fate() == JointPart.Fate.RETURNS) {
        obstacles.put(at, "its parent is deleted");
      }
    }
    return obstacles.size() > before;
  }
}
