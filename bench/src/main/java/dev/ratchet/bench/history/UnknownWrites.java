package dev.ratchet.bench.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the writes with an unknown outcome can explain. Each may take effect at any time after it
 * was sent, but only once: a session that has seen it replaced never sees it again.
 */
final class UnknownWrites {
  private final Set<Event> explained = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Event> replaced = new HashSet<>();

  UnknownWrites(History history) {
    Map<Key, List<Event>> unknown = new HashMap<>();
    for (Event event : history.events()) {
      if (event.type() == Event.Type.UNKNOWN && event.key().kind() != Key.Kind.DEVICE) {
        unknown.computeIfAbsent(event.key(), _ -> new ArrayList<>()).add(event);
      }
    }
    Map<Map.Entry<Long, Key>, View> views = new HashMap<>();
    for (Event event : history.events()) {
      if (unknown.get(event.key()) instanceof List<Event> writes) {
        View view =
            views.computeIfAbsent(Map.entry(event.session(), event.key()), _ -> new View(writes));
        if (event.type() == Event.Type.READ) {
          view.read(event);
        } else if (event.type() == Event.Type.SAVED) {
          view.save(event);
        }
      }
    }
  }

  boolean explain(Event read) {
    return explained.contains(read);
  }

  /** Whether a session saw this write take effect, and then saved another. */
  boolean wasReplaced(Event write) {
    return replaced.contains(write);
  }

  /** One key as one session knows it. */
  private final class View {
    private final List<Event> unknown;
    private final Set<Event> seen = new HashSet<>();
    private @Nullable Long value;
    private boolean fromUnknown;
    private long readAt = Long.MIN_VALUE;

    View(List<Event> unknown) {
      this.unknown = unknown;
    }

    void read(Event read) {
      // A membership may have had its first value from the start.
      boolean news = value == null ? read.key().kind() != Key.Kind.COVER : value != read.value();
      if (news) {
        fromUnknown = see(read.value(), read.micros());
      }
      if (fromUnknown) {
        explained.add(read);
      }
      value = read.value();
      readAt = read.micros();
    }

    void save(Event write) {
      if (write.micros() < readAt) {
        // Down a pipeline, the read may have come after this write.
        seen.retainAll(replaced);
      } else if (write.key().kind() == Key.Kind.COVER && value != null && value == write.value()) {
        // An edit that changes nothing is refused, so the membership had changed before it.
        see(write.value() == Key.PRESENT ? Key.ABSENT : Key.PRESENT, write.micros());
      }
      replaced.addAll(seen);
      value = write.value();
      fromUnknown = false;
    }

    /** Takes the oldest write of that value that was sent by then, and has not been seen. */
    private boolean see(long shown, long micros) {
      for (Event write : unknown) {
        if (write.value() == shown && write.micros() <= micros && seen.add(write)) {
          return true;
        }
      }
      return false;
    }
  }
}
