package dev.ratchet.bench.history;

import java.util.ArrayList;
import java.util.List;

/**
 * Promise 1. A key ends with its last saved value, or with that of a write whose outcome is unknown
 * and that no saved write is known to follow. A refused write leaves no trace.
 */
final class SavedWritesCheck {
  private SavedWritesCheck() {}

  static Verdict check(History history, FinalState state) {
    List<String> violations = new ArrayList<>();
    UnknownWrites unanswered = new UnknownWrites(history);
    history
        .writes()
        .forEach((key, writes) -> check(key, writes, unanswered, state.valueOf(key), violations));
    if (state.missingUsers() > 0) {
      violations.add(state.missingUsers() + " imported users are gone");
    }
    long saved = history.events().stream().filter(e -> e.type() == Event.Type.SAVED).count();
    long unknown = history.events().stream().filter(e -> e.type() == Event.Type.UNKNOWN).count();
    String evidence = "%,d saved writes, and %,d with an unknown outcome".formatted(saved, unknown);
    return new Verdict("Saved", evidence, violations);
  }

  private static void check(
      Key key, List<Event> writes, UnknownWrites unanswered, long found, List<String> violations) {
    Event lastSaved = null;
    boolean refused = false;
    boolean excused = false;
    for (Event write : writes) {
      excused |=
          write.type() == Event.Type.UNKNOWN
              && write.value() == found
              && !unanswered.wasReplaced(write);
      // Each write of a device needs the one before it.
      excused &= write.type() != Event.Type.SAVED || key.kind() != Key.Kind.DEVICE;
      lastSaved = write.type() == Event.Type.SAVED ? write : lastSaved;
      refused |= write.type() == Event.Type.REFUSED && write.value() == found;
    }
    if (excused) {
      return;
    }
    if (lastSaved != null && lastSaved.value() != found) {
      violations.add(
          "%s was saved as %s, but ended as %s"
              .formatted(key, key.describe(lastSaved.value()), key.describe(found)));
    } else if (lastSaved == null && refused && key.kind() != Key.Kind.COVER) {
      // A membership may have had that value from the start; a new version or device cannot.
      violations.add("%s ended as %s, which was refused".formatted(key, key.describe(found)));
    }
  }
}
