package dev.ratchet.reconcile.plan;

import dev.ratchet.reconcile.api.Plans.Claim;
import dev.ratchet.reconcile.api.Plans.Move;
import dev.ratchet.reconcile.api.Plans.Renumbering;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.write.PosixNumber;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;

/**
 * Decides who gets each number of one kind. No step makes two entries share one.
 *
 * <p>A live entry that changes its number <em>moves</em>. One mover at most is promised each
 * number, so one at most waits for each holder. The movers therefore form rings, and trees that can
 * go from their leaves on.
 */
public final class NumberPlanner {
  private static final int MOVES_A_CHANGE = 1024;

  /** A move is an operation and up to two edits. */
  private static final int LONGEST_RING = ChangeSize.MAX_PARTS / 3;

  private final PosixNumber number;
  private final Map<String, Claim> movers = new LinkedHashMap<>();

  /** By holder, the mover that waits for its number. */
  private final Map<String, String> waiters = new HashMap<>();

  private final Set<String> vacating = new HashSet<>();
  private final Set<String> promised = new HashSet<>();
  private final List<Renumbering> renumberings = new ArrayList<>();
  private final List<Move> unsent = new ArrayList<>();

  /** {@code live} has the claims of the live entries, by entryUUID. */
  public NumberPlanner(PosixNumber number, Map<String, Claim> live) {
    this.number = number;
    live.forEach((uuid, claim) -> {
      if (claim.wanted().isEmpty()) {
        vacating.add(uuid);
      } else if (!claim.held().isEmpty() && promised.add(claim.wanted())) {
        movers.put(uuid, claim);
        vacating.add(uuid);
        claim.holdersOfWanted().forEach(holder -> waiters.put(holder, uuid));
      }
    });
    for (String uuid : List.copyOf(movers.keySet())) {
      if (movers.get(uuid) instanceof Claim claim
          && !vacating.containsAll(claim.holdersOfWanted())) {
        refuseWithWaiters(uuid);
      }
    }
    order();
  }

  private void refuseWithWaiters(String first) {
    for (String uuid = first;
        movers.remove(uuid) instanceof Claim claim;
        uuid = waiters.get(uuid)) {
      vacating.remove(uuid);
      promised.remove(claim.wanted());
    }
  }

  private void order() {
    Map<String, Long> awaited = new LinkedHashMap<>();
    Queue<String> free = new ArrayDeque<>();
    movers.forEach((uuid, claim) -> {
      long holders = claim.holdersOfWanted().stream().filter(movers::containsKey).count();
      awaited.put(uuid, holders);
      if (holders == 0) {
        free.add(uuid);
      }
    });
    while (free.poll() instanceof String uuid) {
      awaited.remove(uuid);
      addTogether(List.of(uuid));
      if (waiters.get(uuid) instanceof String waiter
          && awaited.computeIfPresent(waiter, (_, left) -> left - 1) instanceof Long left
          && left == 0) {
        free.add(waiter);
      }
    }
    for (String start : List.copyOf(awaited.keySet())) {
      List<String> ring = new ArrayList<>();
      for (String uuid = start; awaited.remove(uuid) != null; uuid = waiters.get(uuid)) {
        ring.add(uuid);
      }
      if (ring.size() > LONGEST_RING) {
        refuseWithWaiters(start);
      } else {
        addTogether(ring);
      }
    }
    send();
  }

  private void addTogether(List<String> uuids) {
    if (unsent.size() + uuids.size() > MOVES_A_CHANGE) {
      send();
    }
    for (String uuid : uuids) {
      unsent.add(new Move(uuid, number, Objects.requireNonNull(movers.get(uuid)).wanted()));
    }
  }

  private void send() {
    if (!unsent.isEmpty()) {
      renumberings.add(new Renumbering(List.copyOf(unsent)));
      unsent.clear();
    }
  }

  public List<Renumbering> renumberings() {
    return renumberings;
  }

  public boolean moves(String uuid) {
    return movers.containsKey(uuid);
  }

  /** Whether nobody has the number once the moves are made. */
  public boolean isFree(String value, List<String> holders) {
    return !promised.contains(value) && vacating.containsAll(holders);
  }

  public void promise(String value) {
    promised.add(value);
  }
}
