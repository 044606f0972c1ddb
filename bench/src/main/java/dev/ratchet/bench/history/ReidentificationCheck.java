package dev.ratchet.bench.history;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Promise 4. A reverted or cloned server saves its first write under an invocation ID never seen
 * before and answers nothing stale, and no deleted entry comes back without an undelete. That peers
 * skip none of its later writes follows from the first two promises, since its first write is in
 * the history.
 */
final class ReidentificationCheck {
  private ReidentificationCheck() {}

  static Verdict check(History history, FinalState state) {
    List<String> violations = new ArrayList<>();
    Set<String> newIds = new HashSet<>();
    int rolledBack = 0;
    for (Rejoin rejoin : history.rejoins()) {
      if (rejoin.stale()) {
        violations.add(rejoin.server() + " answered before it had its own saved writes back");
      }
      if (rejoin.cause() != Rejoin.Cause.RESTART) {
        rolledBack++;
        if (rejoin.idAfter().equals(rejoin.idBefore()) || !newIds.add(rejoin.idAfter())) {
          violations.add(
              "%s saved a write under the old invocation ID '%s'"
                  .formatted(rejoin.server(), rejoin.idAfter()));
        }
      }
    }
    Map<Key, List<Event>> writes = history.writes();
    long deletes = 0;
    for (Event event : history.events()) {
      if (event.key().kind() == Key.Kind.DEVICE
          && event.type() == Event.Type.SAVED
          && event.value() == Key.ABSENT) {
        deletes++;
        if (state.valueOf(event.key()) == Key.PRESENT
            && !UndeletedDevices.explain(
                writes.getOrDefault(event.key(), List.of()), Long.MAX_VALUE)) {
          violations.add(event.key() + " was deleted and came back");
        }
      }
    }
    String evidence = "%d reverts and clones, %,d deleted entries".formatted(rolledBack, deletes);
    return new Verdict("Re-identified", evidence, violations);
  }
}
