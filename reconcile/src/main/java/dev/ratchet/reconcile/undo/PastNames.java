package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.history.Event;
import dev.ratchet.history.History;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The DNs of entries at earlier times, as lists of normalized RDNs. For one thread. */
final class PastNames {
  private record Naming(long millis, boolean isVoid, Name name) {}

  private final Directory directory;
  private final History history;
  private final VoidChanges voids;
  private final Map<Long, List<Naming>> namings = new HashMap<>();

  PastNames(Directory directory, History history, VoidChanges voids) {
    this.directory = directory;
    this.history = history;
    this.voids = voids;
  }

  Stream<String> rdnsOf(long id) {
    return namingsOf(id).stream().map(naming -> naming.name.normalizedRdn()).distinct();
  }

  List<String> withoutVoidChanges(long id, long millis) {
    return dnOf(List.of(), id, millis, false);
  }

  /** What a client wrote at that time, to have this stored. Empty if it is no DN. */
  List<String> asWritten(byte[] stored, long millis) {
    List<Rdn> rdns = Dn.parseOrNull(stored) instanceof Dn dn ? dn.rdns() : List.of();
    long id = BoundName.idIn(stored);
    return dnOf(id == EntryId.NONE ? rdns : rdns.subList(0, rdns.size() - 1), id, millis, true);
  }

  private List<String> dnOf(List<Rdn> below, long id, long millis, boolean withVoid) {
    List<String> rdns = new ArrayList<>(below.stream().map(Rdn::normalized).toList());
    // Without some of the moves, the parents may form a cycle.
    Set<Long> passed = new HashSet<>(Set.of(EntryId.NONE, EntryId.BASE));
    long at = id;
    while (passed.add(at) && !namingsOf(at).isEmpty()) {
      Name name = namingsOf(at).getFirst().name;
      for (Naming naming : namingsOf(at)) {
        name = naming.millis <= millis && (withVoid || !naming.isVoid) ? naming.name : name;
      }
      rdns.add(name.normalizedRdn());
      at = name.parent();
    }
    if (at == EntryId.BASE) {
      directory.base().rdns().forEach(rdn -> rdns.add(rdn.normalized()));
    }
    return rdns;
  }

  private List<Naming> namingsOf(long id) {
    return namings.computeIfAbsent(id, this::read);
  }

  private List<Naming> read(long id) {
    EntryEvents events = new EventReader(history, id, directory, voids, 0).outline();
    List<Naming> all = new ArrayList<>(2);
    for (Event event : events.all()) {
      if (all.isEmpty() && event.oldName() instanceof Name first) {
        all.add(new Naming(0, false, first));
      }
      if (event.newName() instanceof Name name) {
        all.add(new Naming(event.stamp().timeMillis(), events.isVoid(event), name));
      }
    }
    if (all.isEmpty() && Subject.evenIfDeleted(directory, id) instanceof Entry entry) {
      all.add(new Naming(0, false, entry.name()));
    }
    return all;
  }
}
