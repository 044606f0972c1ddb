package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.Control;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Every list of witnesses, remote witnesses, wards or unheard servers that no later one has
 * retired. A list retires only those that its author had seen, so one from a lost run cannot hide a
 * list that is in use.
 */
public final class ServerLists {
  private final Map<Stamp, Control.ServerList> lists = new TreeMap<>();

  /** Those of the lists that name deputies, by site. */
  private final Map<String, Map<Stamp, Control.DeputyList>> deputyLists = new HashMap<>();

  private final Map<Stamp, Control.WardList> wardLists = new TreeMap<>();
  private final Map<Stamp, List<String>> unheardLists = new TreeMap<>();

  /** Those of the unheard lists that name their own author, which a gate's never does. */
  private final Set<Stamp> afterRemovals = new TreeSet<>();

  private final Roster roster;
  private final WitnessLists witnessLists;

  ServerLists(Roster roster) {
    this.roster = roster;
    witnessLists = new WitnessLists(roster);
  }

  public WitnessLists witnessLists() {
    return witnessLists;
  }

  /**
   * The servers that may hold the only copy of a write outside this site.
   *
   * @param returning whether the asker had left itself. Only then can it have shown what went over
   *     a link whose two ends have both left.
   */
  public List<String> remoteWitnessesOf(String site, boolean returning) {
    // Safety rule: expired-may-return.
    Set<String> witnesses = new LinkedHashSet<>();
    for (Control.ServerList each : lists.values()) {
      if (each instanceof Control.RemoteList list && list.site().equals(site)) {
        boolean inUse = returning || !roster.hasDeparted(list.address());
        witnesses.addAll(inUse ? roster.present(list.servers()) : roster.staying(list.servers()));
      }
    }
    return List.copyOf(witnesses);
  }

  /** The servers that may have become remote witnesses of a site without the voters. */
  public List<String> deputiesOf(String site) {
    return roster.present(
        deputyLists(site).values().stream()
            .flatMap(list -> list.servers().stream())
            .distinct()
            .toList());
  }

  /** Where two servers have written lists at once, both must say so. */
  public boolean isReadyDeputy(String site, String address) {
    Collection<Control.DeputyList> standing = deputyLists(site).values();
    return !standing.isEmpty()
        && standing.stream().allMatch(list -> list.ready().contains(address));
  }

  public List<Stamp> deputyStamps(String site) {
    return List.copyOf(deputyLists(site).keySet());
  }

  private Map<Stamp, Control.DeputyList> deputyLists(String site) {
    return deputyLists.computeIfAbsent(site, _ -> new TreeMap<>());
  }

  /** The servers whose writes may have had their only second copy at this address. */
  public Set<String> wardsOf(String address) {
    Set<String> wards = new LinkedHashSet<>();
    for (Control.WardList list : wardLists.values()) {
      if (list.address().equals(address)) {
        wards.addAll(list.servers());
      }
    }
    return wards;
  }

  /** The servers that must be pulled from before anyone trims, because most voters were lost. */
  public List<String> unheard() {
    return roster.staying(unheardLists.values().stream().flatMap(List::stream).distinct().toList());
  }

  /**
   * Whether {@link #unheard} has any. Each turn asks, and after a mass revert every server may have
   * listed nearly all others, so this stops at the first.
   */
  public boolean hasUnheard() {
    for (List<String> servers : unheardLists.values()) {
      for (String server : servers) {
        if (!roster.hasDeparted(server)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether a hold began with removals. */
  public boolean isUnheardAfterRemovals() {
    return !afterRemovals.isEmpty() && hasUnheard();
  }

  public List<Stamp> unheardStamps() {
    return List.copyOf(unheardLists.keySet());
  }

  public List<Stamp> writtenBy(String address, Class<? extends Control.ServerList> kind) {
    return lists.entrySet().stream()
        .filter(
            list -> kind.isInstance(list.getValue()) && list.getValue().address().equals(address))
        .map(Map.Entry::getKey)
        .toList();
  }

  void put(Control.ServerList list, Stamp stamp) {
    if (list instanceof Control.WitnessList witnesses) {
      witnessLists.put(witnesses, stamp);
      return;
    }
    list.retired().forEach(lists::remove);
    list.retired().forEach(wardLists::remove);
    list.retired().forEach(unheardLists::remove);
    list.retired().forEach(afterRemovals::remove);
    if (list instanceof Control.DeputyList deputies) {
      list.retired().forEach(deputyLists(deputies.site())::remove);
      deputyLists(deputies.site()).put(stamp, deputies);
    }
    if (!list.servers().isEmpty()) {
      lists.put(stamp, list);
      if (list instanceof Control.UnheardList) {
        unheardLists.put(stamp, list.servers());
        if (list.servers().contains(list.address())) {
          afterRemovals.add(stamp);
        }
      } else if (list instanceof Control.WardList wards) {
        wardLists.put(stamp, wards);
      }
    }
  }

  void clear() {
    lists.clear();
    witnessLists.clear();
    wardLists.clear();
    unheardLists.clear();
    afterRemovals.clear();
    deputyLists.clear();
  }

  void write(ByteWriter out) {
    BiConsumer<Stamp, Control> writer = (stamp, list) -> stamp.write(out.bytes(list.encode()));
    out.varLong(lists.size() + witnessLists.size());
    lists.forEach(writer);
    witnessLists.forEach(writer);
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      put((Control.ServerList) Control.decode(in.bytes()), Stamp.read(in));
    }
  }
}
