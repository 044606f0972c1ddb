package dev.ratchet.reconcile.plan;

import dev.ratchet.reconcile.api.EntryValue;
import dev.ratchet.reconcile.api.Plans.Awaited;
import dev.ratchet.reconcile.api.Plans.Reference;
import dev.ratchet.reconcile.api.Plans.Return;
import dev.ratchet.reconcile.api.Plans.Standing;
import dev.ratchet.reconcile.api.Undo.CopiedValues;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.state.change.MemberKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * For a plan that has not been carried out. A server sees no value that names an entry which has
 * yet to come back, so those values are compared here, and the server gets the copy without them.
 */
public final class Foresight {
  private final Map<String, Return> returns = new HashMap<>();

  /** By holder and attribute, the entries that show again there as they are undeleted. */
  private final Map<String, Map<String, Set<String>>> held = new HashMap<>();

  public Foresight(List<Standing> standings, List<Return> returning) {
    returning.forEach(planned -> returns.put(planned.uuid(), planned));
    for (Standing entry : standings) {
      for (Reference value : entry.references()) {
        if (returns.get(value.target()) instanceof Return planned && planned.undeletes()) {
          held.computeIfAbsent(value.holder(), _ -> new HashMap<>())
              .computeIfAbsent(value.attribute(), _ -> new HashSet<>())
              .add(value.target());
        }
      }
    }
  }

  public List<Awaited> awaitedIn(EntryCopy copy) {
    Map<String, Set<String>> shown = held.getOrDefault(copy.uuid(), Map.of());
    Map<String, Set<String>> wanted = new HashMap<>();
    copy.attributes().forEach(values -> wanted.put(values.name(), returning(values)));
    Set<String> names = new TreeSet<>(shown.keySet());
    names.addAll(wanted.keySet());
    List<Awaited> awaited = new ArrayList<>(0);
    for (String name : names) {
      Set<String> inEntry = shown.getOrDefault(name, Set.of());
      Set<String> inCopy = wanted.getOrDefault(name, Set.of());
      if (!inEntry.isEmpty() || !inCopy.isEmpty()) {
        awaited.add(
            new Awaited(name, !inEntry.isEmpty(), namesOf(inCopy, name), !inEntry.equals(inCopy)));
      }
    }
    return awaited;
  }

  private List<String> namesOf(Set<String> uuids, String attribute) {
    return uuids.stream()
        .limit(MemberKind.of(attribute) == null ? uuids.size() : 1)
        .map(uuid -> Objects.requireNonNull(returns.get(uuid)).dn())
        .toList();
  }

  public EntryCopy withoutReturning(EntryCopy copy) {
    List<CopiedValues> rest = new ArrayList<>();
    for (CopiedValues values : copy.attributes()) {
      rest.add(values.without(returning(values)));
    }
    return copy.with(rest);
  }

  private Set<String> returning(CopiedValues values) {
    Set<String> uuids = new HashSet<>();
    values.uuids().forEach(value -> uuids.add(EntryValue.parse(value).entry().toString()));
    uuids.retainAll(returns.keySet());
    return uuids;
  }
}
