package dev.ratchet.reconcile.undo;

import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plays only the requests that are not void. Each entry has a twin here, whose name includes the
 * entry's ID and whose parent is only noted, so no request fails for want of a void one.
 */
final class SecondDirectory {
  static final List<String> ATTRIBUTES =
      List.of("uid", "ou", "uidNumber", "mail", "description", "manager", "member", "objectClass");
  private static final WriteOptions PERMISSIVE = new WriteOptions(null, false, false, true, false);

  /** What is compared of an entry. Values that name entries are their IDs. */
  record Shown(long parent, String rdn, Map<String, List<String>> values) {}

  private final WritableStore store;
  private final String top;
  private final Map<Long, Long> parents = new HashMap<>();
  private final Map<Long, String> rdns = new HashMap<>();
  private final Map<Long, Shown> shown = new TreeMap<>();

  /** A replace of members misses only those that are deleted here too. */
  private Set<Long> liveNow = Set.of();

  /** The twins go below a new unit of that name. */
  SecondDirectory(WritableStore store, String unit, List<Request> requests, IntPredicate isVoid) {
    this.store = store;
    top = "ou=" + unit + ",o=h";
    send(WritableStore.unit(top));
    for (int at = 0; at < requests.size(); at++) {
      if (requests.get(at) instanceof Request.Add || !isVoid.test(at)) {
        if (requests.get(at) instanceof Request.Edit edit && !edit.hidden().isEmpty()) {
          liveNow = living(requests.subList(0, at), isVoid);
        }
        play(requests.get(at));
      }
    }
    Set<Long> live = living(requests, isVoid);
    rdns.keySet().stream().filter(id -> !live.contains(id)).forEach(id -> send(delete(dn(id))));
    for (long id : live) {
      shown.put(id, show(store, store.entry(dn(id)), parents.get(id), rdns.get(id), this::idOf));
    }
  }

  static Shown show(
      WritableStore store, Entry entry, long parent, String rdn, Function<String, Long> idOf) {
    Map<String, List<String>> values = new TreeMap<>();
    for (String name : ATTRIBUTES) {
      values.put(
          name,
          store.values(entry, name).stream()
              .filter(value -> !name.equals("objectClass") || Request.Edit.CLASSES.contains(value))
              .map(value -> Request.Edit.namesEntries(name) ? "" + idOf.apply(value) : value)
              .sorted()
              .toList());
    }
    values.values().removeIf(List::isEmpty);
    return new Shown(parent, rdn, values);
  }

  Map<Long, Shown> shown() {
    return shown;
  }

  /** Whether one directory could hold it all: as a tree, and with no name or number twice. */
  boolean isPossible(String unique) {
    Set<String> taken = new HashSet<>();
    return shown.values().stream()
        .allMatch(entry ->
            reachesBase(entry)
                && taken.add(entry.parent() + " " + entry.rdn())
                && Stream.of("uidNumber", unique)
                    .flatMap(name -> entry.values().getOrDefault(name, List.of()).stream())
                    .allMatch(taken::add));
  }

  private boolean reachesBase(Shown entry) {
    Set<Long> passed = new HashSet<>();
    Shown at = entry;
    while (at != null && at.parent() != EntryId.BASE && passed.add(at.parent())) {
      at = shown.get(at.parent());
    }
    return at != null && at.parent() == EntryId.BASE;
  }

  /** A void add or undelete counts if a request that counts goes on to use the entry. */
  private static Set<Long> living(List<Request> requests, IntPredicate isVoid) {
    Set<Integer> kept = new HashSet<>();
    Set<Long> live = new HashSet<>();
    Set<Long> lastLive = Set.of();
    for (int before = -1; before < kept.size() || !live.equals(lastLive); ) {
      before = kept.size();
      lastLive = live;
      live = new HashSet<>();
      Map<Long, Integer> voidBirths = new HashMap<>();
      for (int at = 0; at < requests.size(); at++) {
        Request request = requests.get(at);
        long id = request.entry();
        boolean isBirth = request instanceof Request.Add || request instanceof Request.Undelete;
        if (isVoid.test(at) && !kept.contains(at)) {
          if (isBirth && !live.contains(id)) {
            voidBirths.putIfAbsent(id, at);
          }
          if (!(request instanceof Request.Add && lastLive.contains(id))) {
            continue;
          }
        } else if (isBirth || request instanceof Request.Delete) {
          voidBirths.remove(id);
          var _ = isBirth ? live.add(id) : live.remove(id);
        } else if (voidBirths.containsKey(id)) {
          kept.add(voidBirths.get(id));
        }
        if (!isVoid.test(at) || lastLive.contains(id)) {
          request.names().stream()
              .filter(voidBirths::containsKey)
              .map(voidBirths::get)
              .forEach(kept::add);
        }
      }
    }
    return live;
  }

  private void play(Request request) {
    long id = request.entry();
    switch (request) {
      case Request.Add add -> {
        parents.put(id, add.parent());
        rdns.put(id, add.rdn());
        send(
            "dn: "
                + dn(id)
                + "|objectClass: organizationalPerson|objectClass: extensibleObject|sn: One|cn: Some One");
        add.values().forEach(this::play);
      }
      case Request.Rename rename -> {
        send(
            WritableStore.rename(dn(id), rename.rdn() + "+employeeNumber=" + id, null)
                .replace(
                    "deleteoldrdn: 1", "deleteoldrdn: " + (rename.dropped().isEmpty() ? 0 : 1)));
        parents.put(id, rename.parent());
        rdns.put(id, rename.rdn());
        if (!rename.dropped().isEmpty()) {
          String[] old = rename.dropped().split("=", 2);
          send(modify(dn(id), "delete: %1$s|%1$s: %2$s".formatted(old[0], old[1])));
        }
      }
      case Request.Edit edit -> send(modify(dn(id), modification(edit)));
      case Request.Delete _, Request.Undelete _ -> {}
    }
  }

  private String modification(Request.Edit edit) {
    if (edit.corrects()) {
      // To swap an only value that a void request gave is to replace the attribute.
      return store.values(dn(edit.entry()), edit.attribute()).stream()
              .anyMatch(edit.values().getFirst()::equalsIgnoreCase)
          ? edit.asCorrection()
          : "replace: %1$s|%1$s: %2$s".formatted(edit.attribute(), edit.values().getLast());
    }
    List<String> values = new ArrayList<>(edit.values());
    store.values(dn(edit.entry()), "member").stream()
        .map(this::idOf)
        .filter(id -> edit.hidden().contains(id) && !liveNow.contains(id))
        .forEach(id -> values.add(id.toString()));
    return values.stream()
        .map(value ->
            Request.Edit.namesEntries(edit.attribute()) ? dn(Long.parseLong(value)) : value)
        .map(value -> "|" + edit.attribute() + ": " + value)
        .collect(
            Collectors.joining(
                "",
                edit.kind() + ": " + edit.attribute(),
                edit.otherClasses(store.values(dn(edit.entry()), "objectClass"))));
  }

  private String dn(long id) {
    return rdns.get(id) + "+employeeNumber=" + id + "," + top;
  }

  private long idOf(String dn) {
    return Long.parseLong(
        store.values(store.directory.get(Dn.of(dn)), "employeeNumber").getFirst());
  }

  private void send(String ldif) {
    store.core.pass(10);
    var result = store.start(ldif, PERMISSIVE).join();
    assertThat(result.saved()).as("%s: %s", ldif, result.message()).isTrue();
  }
}
