package dev.ratchet.bench.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Everything that the checkers need from the clients. Each session's events are in its order. */
public record History(List<Event> events, List<IdSighting> identities, List<Rejoin> rejoins) {
  public History() {
    this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }

  public void addAll(History other) {
    events.addAll(other.events);
    identities.addAll(other.identities);
    rejoins.addAll(other.rejoins);
  }

  /**
   * For a load that a generated backlog reached midway. The backlog is then a second writer of a
   * membership, until the session's own, later write beats it.
   */
  public void dropMembershipReadsBeforeOwnWrite() {
    Set<Map.Entry<Long, Key>> written = new HashSet<>();
    List<Event> kept = new ArrayList<>();
    for (Event event : events) {
      Map.Entry<Long, Key> view = Map.entry(event.session(), event.key());
      if (event.type() == Event.Type.SAVED) {
        written.add(view);
      }
      if (event.type() != Event.Type.READ
          || event.key().kind() != Key.Kind.COVER
          || written.contains(view)) {
        kept.add(event);
      }
    }
    events.clear();
    events.addAll(kept);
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
