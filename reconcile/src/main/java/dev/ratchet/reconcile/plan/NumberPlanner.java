package dev.ratchet.reconcile.plan;

import dev.ratchet.reconcile.api.Plans.Claim;
import dev.ratchet.reconcile.api.Plans.Move;
import dev.ratchet.reconcile.api.Plans.Renumbering;
import dev.ratchet.write.PosixNumber;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Decides who gets each number of one kind. No step makes two entries share one.
 *
 * <p>A live entry that changes its number <em>moves</em>. One mover at most is promised each
 * number, so one at most waits for each holder. The movers therefore form rings, and trees that can
 * go from their leaves on.
 */
public final class NumberPlanner {

  private final PosixNumber number;
  private final Map<String, Claim> movers = new LinkedHashMap<>();

  /** By holder, the mover that waits for its number. */
  private final Map<String, String> waiters = new HashMap<>();

  private final Set<String> vacating = new HashSet<>();
  private final Set<String> promised = new HashSet<>();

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
  }

  private void refuseWithWaiters(String first) {
    for (String uuid = first;
        movers.remove(uuid) instanceof Claim claim;
        uuid = waiters.get(uuid)) {
      vacating.remove(uuid);
      promised.remove(claim.wanted());
    }
  }

  public List<Renumbering> renumberings() {
    Map<String, List<String>> awaited = new LinkedHashMap<>();
    movers.forEach((uuid, claim) -> awaited.put(uuid, claim.holdersOfWanted()));
    return Rings.inChanges(awaited, movers::containsKey).stream()
        .map(change -> new Renumbering(change.stream().map(this::moveOf).toList()))
        .toList();
  }

  private Move moveOf(String uuid) {
    return new Move(uuid, number, Objects.requireNonNull(movers.get(uuid)).wanted());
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
