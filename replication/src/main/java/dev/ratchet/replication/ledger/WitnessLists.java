package dev.ratchet.replication.ledger;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.Control.WitnessList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * The witness lists that stand at each address. There are several only if a run was lost, and its
 * successor wrote a list without having seen the lost run's. No version tells which is in use.
 */
public final class WitnessLists {
  private final Roster roster;
  private final Map<String, Map<Stamp, WitnessList>> standing = new TreeMap<>();
  private final Set<UUID> succeeded = new HashSet<>();

  WitnessLists(Roster roster) {
    this.roster = roster;
  }

  /** Whom a suspect at this address must ask. */
  public List<String> witnessesOf(String address) {
    // Safety rule: lists-retire-by-name.
    Set<String> witnesses = new LinkedHashSet<>(roster.witnessesOf(address));
    at(address).values().forEach(list -> witnesses.addAll(list.servers()));
    return roster.present(List.copyOf(witnesses));
  }

  /** A list that stands. */
  public WitnessList get(String address, Stamp stamp) {
    return Objects.requireNonNull(at(address).get(stamp));
  }

  public List<Stamp> stamps(String address) {
    return List.copyOf(at(address).keySet());
  }

  /** Those of the stamps whose lists were written under that invocation ID. */
  public List<Stamp> stamps(String address, UUID invocationId) {
    return at(address).entrySet().stream()
        .filter(list -> list.getValue().invocationId().equals(invocationId))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Whether another identity has taken over a list of this one. A summary keeps that only while a
   * list of the other stands.
   */
  public boolean wasSucceeded(UUID invocationId) {
    return succeeded.contains(invocationId);
  }

  /** A list that retires all that stand at the address. */
  public WitnessList next(String address, UUID invocationId, List<String> witnesses) {
    List<UUID> others =
        at(address).values().stream()
            .flatMap(list ->
                list.invocationId().equals(invocationId)
                    ? list.succeeded().stream()
                    : Stream.of(list.invocationId()))
            .distinct()
            .toList();
    return new WitnessList(address, invocationId, witnesses, stamps(address), others);
  }

  private Map<Stamp, WitnessList> at(String address) {
    return standing.getOrDefault(address, Map.of());
  }

  void put(WitnessList list, Stamp stamp) {
    Map<Stamp, WitnessList> lists = standing.computeIfAbsent(list.address(), _ -> new TreeMap<>());
    list.retired().forEach(lists::remove);
    lists.put(stamp, list);
    succeeded.addAll(list.succeeded());
  }

  int size() {
    return standing.values().stream().mapToInt(Map::size).sum();
  }

  void forEach(BiConsumer<Stamp, ? super WitnessList> action) {
    standing.values().forEach(lists -> lists.forEach(action));
  }

  void clear() {
    standing.clear();
  }
}
