package dev.ratchet.bench.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Everything that the checkers need from the clients. Each session's events are in its order. */
public record History(List<Event> events, List<Identity> identities, List<Rejoin> rejoins) {
  public History() {
    this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }

  public void addAll(History other) {
    events.addAll(other.events);
    identities.addAll(other.identities);
    rejoins.addAll(other.rejoins);
  }

  /** Each key's writes, oldest first. */
  Map<Key, List<Event>> writes() {
    Map<Key, List<Event>> writes = new HashMap<>();
    for (Event event : events) {
      if (event.type() != Event.Type.READ) {
        writes.computeIfAbsent(event.key(), _ -> new ArrayList<>(2)).add(event);
      }
    }
    writes.values().forEach(list -> list.sort(Comparator.comparingLong(Event::micros)));
    return writes;
  }
}
