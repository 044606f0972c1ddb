package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Control.Departure;
import dev.ratchet.replication.record.ServerEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The newest entry of every server, and which servers have departed. */
public final class Roster {
  private static final int IDENTITY_CHANGES_KEPT = 200;

  /**
   * An address's version counts its removals above these bits, and its lists within them. So no
   * list that was written without knowing of a removal outbids it.
   */
  private static final int LIST_BITS = 32;

  /** A server's newest entry, with the witnesses of every list that shares its version. */
  private record Member(ServerEntry entry, Stamp stamp, List<String> witnesses) {}

  private final Map<String, Member> members = new LinkedHashMap<>();
  private final Map<String, Departure> departures = new LinkedHashMap<>();
  private final Marks marks = new Marks();

  /** The members that have not departed, so that no frequent walk grows with the cluster's age. */
  private final Map<String, ServerEntry> staying = new TreeMap<>();

  private final Deque<ServerEntry> identityChanges = new ArrayDeque<>();
  private @Nullable List<ServerEntry> active;
  private @Nullable Layout layout;
  private long revision;
  private long foundedBy = Long.MAX_VALUE;

  public @Nullable ServerEntry entry(String address) {
    Member member = members.get(address);
    return member == null ? null : member.entry;
  }

  public @Nullable Stamp stamp(String address) {
    Member member = members.get(address);
    return member == null ? null : member.stamp;
  }

  /** Those on the highest version of its list. Two of its lost runs may have drawn one version. */
  public List<String> witnessesOf(String address) {
    Member member = members.get(address);
    return member == null ? List.of() : present(member.witnesses);
  }

  /**
   * Whether a server has a working witness in its own site, and so does not hang on one elsewhere.
   * Such a witness comes first on the list, and a standby last.
   */
  public boolean hasWitnessAtHome(String address) {
    if (members.get(address) instanceof Member server) {
      for (String witness : server.witnesses) {
        if (!isDeclaredGone(witness)) {
          return entry(witness) instanceof ServerEntry first
              && first.site().equals(server.entry.site());
        }
      }
    }
    return false;
  }

  /** The highest list version known for an address, also from a departure. */
  public long version(String address) {
    Departure departure = departures.get(address);
    return Math.max(listVersion(address), departure == null ? 0 : departure.version());
  }

  /** The version of the next removal of an address. */
  public long removalVersion(String address) {
    return ((version(address) >> LIST_BITS) + 1) << LIST_BITS;
  }

  /** All that an address has published since it was last removed, its present details first. */
  public List<String> detailsSinceRemoval(String address) {
    Map<String, Long> versions = new LinkedHashMap<>();
    if (entry(address) instanceof ServerEntry entry) {
      versions.put(entry.details(), entry.version());
      marks.under(detailsOf(address)).forEach(versions::putIfAbsent);
    }
    versions.values().removeIf(version -> version >> LIST_BITS < version(address) >> LIST_BITS);
    return List.copyOf(versions.keySet());
  }

  private static String detailsOf(String address) {
    return "details " + address + " ";
  }

  public Marks marks() {
    return marks;
  }

  public boolean hasDeparted(String address) {
    Departure departure = departures.get(address);
    return departure != null && departure.version() >= listVersion(address);
  }

  public boolean isDeclaredGone(String address) {
    Departure departure = departures.get(address);
    return departure != null && departure.declared() && hasDeparted(address);
  }

  /** Whether it has left by its silence, or was let back and has not returned. It may yet. */
  public boolean hasExpired(String address) {
    return hasDeparted(address) && !isDeclaredGone(address);
  }

  /** The addresses that an operator has declared gone. */
  public List<String> removed() {
    return departures.keySet().stream().filter(this::isDeclaredGone).sorted().toList();
  }

  /** Their last entries, as far as those are known. */
  public List<ServerEntry> removedEntries() {
    return lastEntries().stream().filter(entry -> isDeclaredGone(entry.address())).toList();
  }

  /** Of every server, whether or not it has departed. */
  public List<ServerEntry> lastEntries() {
    Map<String, ServerEntry> last = new TreeMap<>();
    identityChanges.forEach(entry -> last.put(entry.address(), entry));
    members.forEach((address, member) -> last.put(address, member.entry));
    return List.copyOf(last.values());
  }

  /** Those that an operator has not declared gone. */
  public List<String> present(List<String> addresses) {
    List<String> present = new ArrayList<>(addresses);
    present.removeIf(this::isDeclaredGone);
    return present;
  }

  /** The active servers, and all that have expired or been removed. */
  public List<String> known() {
    return List.copyOf(members.keySet());
  }

  /** Those that have not departed. */
  public List<String> staying(List<String> addresses) {
    List<String> staying = new ArrayList<>(addresses);
    staying.removeIf(this::hasDeparted);
    return staying;
  }

  /** The active servers, and those of the others that have only expired. */
  public List<ServerEntry> activeAnd(Collection<String> others) {
    Map<String, ServerEntry> entries = new TreeMap<>(staying);
    for (String other : others) {
      if (hasExpired(other) && entry(other) instanceof ServerEntry entry) {
        entries.put(other, entry);
      }
    }
    return List.copyOf(entries.values());
  }

  /** The servers that have not departed, by address. */
  public List<ServerEntry> active() {
    if (active == null) {
      active = List.copyOf(staying.values());
    }
    return active;
  }

  public Layout layout() {
    if (layout == null) {
      layout = new Layout(active());
    }
    return layout;
  }

  /**
   * The active servers, and the expired clones of a site that has no active server. Such a site may
   * only be cut off, and saving writes.
   */
  public List<String> mayReturn() {
    Set<String> activeSites = active().stream().map(ServerEntry::site).collect(Collectors.toSet());
    return present(
        members.values().stream()
            .map(Member::entry)
            .filter(entry -> !hasDeparted(entry.address()) || !activeSites.contains(entry.site()))
            .map(ServerEntry::address)
            .toList());
  }

  /** Up to {@code most} active servers of a site, drawn at random. */
  public List<String> sample(String site, int most, SplittableRandom random) {
    List<String> addresses = new ArrayList<>();
    for (ServerEntry entry : active()) {
      if (entry.site().equals(site)) {
        addresses.add(entry.address());
      }
    }
    Collections.shuffle(addresses, random);
    return List.copyOf(addresses.subList(0, Math.min(most, addresses.size())));
  }

  /** When the first server joined, by its clock. */
  public long foundedMillis() {
    long first = foundedBy;
    for (Member member : members.values()) {
      first = Math.min(first, member.entry.joinedMillis());
    }
    return first;
  }

  /** The newest invocation ID at each address. */
  Set<UUID> invocationIds() {
    return members.values().stream()
        .map(member -> member.entry.invocationId())
        .collect(Collectors.toSet());
  }

  public List<ServerEntry> identityChanges() {
    return List.copyOf(identityChanges);
  }

  /** Rises with every change, so that what is derived from the roster can be cached. */
  public long revision() {
    return revision;
  }

  private long listVersion(String address) {
    Member member = members.get(address);
    return member == null ? 0 : member.entry.version();
  }

  void put(ServerEntry entry, Stamp stamp) {
    Member old = members.get(entry.address());
    if (old != null && !old.entry.details().equals(entry.details())) {
      for (ServerEntry each : List.of(old.entry, entry)) {
        marks.raise(detailsOf(each.address()) + each.details(), each.version());
      }
    }
    if (old != null && old.entry.version() > entry.version()) {
      return;
    }
    if (old == null || hasDeparted(entry.address()) || !standsAlike(old.entry, entry)) {
      layout = null;
    }
    Set<String> witnesses = new LinkedHashSet<>(entry.witnesses());
    boolean tie = old != null && old.entry.version() == entry.version();
    if (old != null && tie) {
      witnesses.addAll(old.witnesses);
    }
    if (old != null && tie && old.stamp.beats(stamp)) {
      members.put(entry.address(), new Member(old.entry, old.stamp, List.copyOf(witnesses)));
    } else {
      members.put(entry.address(), new Member(entry, stamp, List.copyOf(witnesses)));
      if (old == null || !old.entry.invocationId().equals(entry.invocationId())) {
        identityChanges.add(entry);
        if (identityChanges.size() > IDENTITY_CHANGES_KEPT) {
          identityChanges.remove();
        }
      }
    }
    changed(entry.address());
  }

  private static boolean standsAlike(ServerEntry one, ServerEntry other) {
    return one.site().equals(other.site())
        && one.joinedMillis() == other.joinedMillis()
        && one.placement().equals(other.placement());
  }

  void depart(Departure departure) {
    if (marks.take(departure)) {
      return;
    }
    Departure old = departures.get(departure.address());
    if (old == null
        || departure.version() > old.version()
        || (departure.version() == old.version() && departure.declared())) {
      departures.put(departure.address(), departure);
      layout = null;
      changed(departure.address());
    }
  }

  /** Only the removed servers, their last identities and the directory's age outlast an epoch. */
  void forgetServers() {
    wasFoundedBy(foundedMillis());
    departures.keySet().retainAll(removed());
    List<ServerEntry> last = removedEntries();
    members.clear();
    layout = null;
    identityChanges.clear();
    identityChanges.addAll(last);
    List.copyOf(staying.keySet()).forEach(this::changed);
  }

  void wasFoundedBy(long millis) {
    foundedBy = millis;
  }

  private void changed(String address) {
    if (!hasDeparted(address) && entry(address) instanceof ServerEntry entry) {
      staying.put(address, entry);
    } else {
      staying.remove(address);
    }
    active = null;

    revision++;
  }

  void write(ByteWriter out) {
    out.varLong(members.size());
    for (Member member : members.values()) {
      member.stamp.write(out.bytes(member.entry.encode()));
      out.texts(member.witnesses);
    }
    out.list(
        Stream.concat(departures.values().stream(), marks.records()).toList(),
        (departure, to) -> to.bytes(departure.encode()));
    out.list(identityChanges, (entry, to) -> to.bytes(entry.encode()));
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      ServerEntry entry = (ServerEntry) Control.decode(in.bytes());
      members.put(entry.address(), new Member(entry, Stamp.read(in), in.texts()));
    }
    for (int left = in.count(); left > 0; left--) {
      Departure departure = (Departure) Control.decode(in.bytes());
      if (!marks.take(departure)) {
        departures.put(departure.address(), departure);
      }
    }
    members.keySet().forEach(this::changed);
    for (int left = in.count(); left > 0; left--) {
      identityChanges.add((ServerEntry) Control.decode(in.bytes()));
    }
  }
}
