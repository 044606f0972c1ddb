package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Fact.Undone;
import dev.ratchet.reference.model.Fact.Value;
import dev.ratchet.reference.model.Handles.Kind;
import java.util.List;
import java.util.stream.IntStream;

/** Dormant accounts. The model does not follow sign-ins: it knows since when idle time counts. */
record IdleLimits(View view) {
  Truth bar(String account) {
    boolean longSet =
        view.all(Kind.POLICY).stream()
            .anyMatch(policy -> view.hour - earliestStart(policy) >= SignIns.MAX_IDLE_HOURS);
    return longSet ? view.hasPolicy(account, Attribute.MAX_IDLE).and(Truth.MAYBE) : Truth.NO;
  }

  /**
   * A limit begins anew when it is set, unless an undo brings it back within half of its length.
   */
  private int earliestStart(String policy) {
    List<Write> writes = view.replaces(policy, Attribute.MAX_IDLE);
    if (IntStream.range(1, writes.size()).anyMatch(i -> !writes.get(i).saw(writes.get(i - 1)))) {
      return writes.getFirst().hour();
    }
    int start = view.hour;
    Write last = null;
    for (Write write : writes) {
      boolean wasOff = last == null || !setsLimit(last);
      boolean returnsSoon =
          last != null
              && write.facts().contains(new Undone(policy))
              && 2 * (write.hour() - last.hour()) < SignIns.MAX_IDLE_HOURS;
      if (setsLimit(write) && wasOff && !returnsSoon) {
        start = write.hour();
      }
      last = write;
    }
    return start;
  }

  private static boolean setsLimit(Write write) {
    return write.facts().stream()
        .anyMatch(fact -> fact instanceof Value value && value.attribute() == Attribute.MAX_IDLE);
  }
}
