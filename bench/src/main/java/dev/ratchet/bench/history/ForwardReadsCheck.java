package dev.ratchet.bench.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Promise 5. A session never reads anything older than what it has read or saved. */
final class ForwardReadsCheck {
  private record View(long session, Key key) {}

  /** Of a device that the session knows to have been there and gone. */
  private static final long DELETED = -1;

  /** Of one that it has seen again since. */
  private static final long UNDELETED = -2;

  private ForwardReadsCheck() {}

  static Verdict check(History history) {
    Map<Key, List<Event>> writes = history.writes();
    UnknownWrites unknown = new UnknownWrites(history);
    Map<View, Long> known = new HashMap<>();
    List<String> violations = new ArrayList<>();
    long reads = 0;
    for (Event event : history.events()) {
      if (event.type() != Event.Type.READ && event.type() != Event.Type.SAVED) {
        continue;
      }
      Key key = event.key();
      View view = new View(event.session(), key);
      Long before = known.get(view);
      if (event.type() == Event.Type.READ) {
        reads++;
        List<Event> ofKey = writes.getOrDefault(key, List.of());
        if (unknown.explain(event)) {
          known.merge(
              view, event.value(), key.kind() == Key.Kind.COVER ? (_, it) -> it : Math::max);
          continue;
        }
        if (before != null && wentBack(event, before, ofKey)) {
          violations.add(
              "session %x read %s as %s, after %s"
                  .formatted(
                      event.session(),
                      key,
                      key.describe(event.value()),
                      before == DELETED
                          ? "its deletion"
                          : before == UNDELETED ? "its undelete" : key.describe(before)));
          continue;
        }
      }
      boolean gone = key.kind() == Key.Kind.DEVICE && event.value() == Key.ABSENT;
      if (!gone) {
        known.put(view, before != null && before < 0 ? UNDELETED : event.value());
      } else if (before != null) {
        known.put(view, DELETED);
      }
    }
    String evidence = "%,d reads of keys that were being written".formatted(reads);
    return new Verdict("Forward only", evidence, violations);
  }

  private static boolean wentBack(Event read, long before, List<Event> writes) {
    return switch (read.key().kind()) {
      case PASSWORD -> read.value() < before;
      // Only its writer reads a membership.
      case COVER -> read.value() != before;
      case DEVICE ->
          read.value() == Key.PRESENT
              ? before == DELETED && !UndeletedDevices.explain(writes, read.micros())
              : before == UNDELETED
                  || writes.stream()
                      .noneMatch(w -> w.type() != Event.Type.REFUSED && couldBeSeenBy(w, read));
    };
  }

  private static boolean couldBeSeenBy(Event write, Event read) {
    return write.value() == read.value() && write.micros() <= read.micros();
  }
}
