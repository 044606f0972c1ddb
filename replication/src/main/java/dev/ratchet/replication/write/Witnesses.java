package dev.ratchet.replication.write;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.ledger.WitnessLists;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.replication.record.ServerEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This server's witness list, and so what is confirmed.
 *
 * <p>A new list counts once a group of the site or most voters hold it, since a gate after a revert
 * asks both. Until then the gate may find either list, so only a witness that is on both confirms
 * anything from the list's USN on. The identity stores the last list that counts, so a restart
 * cannot skip that wait.
 */
public final class Witnesses {
  /** The USN that a witness was first seen to lack, and the awake time of that. */
  private record Debt(long usn, long since) {}

  /**
   * A list that does not count yet.
   *
   * @param usn a USN of this run at or after the list's
   * @param old the list that counts meanwhile
   * @param oldConfirmUpTo the USN up to which all of those still confirm
   */
  private record Pending(
      ServerEntry entry, long usn, List<String> old, long oldConfirmUpTo, ListPoll poll) {
    List<String> kept() {
      return old.stream().filter(entry.witnesses()::contains).toList();
    }
  }

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final Roster roster;
  private final WitnessLists lists;
  private final WitnessChoice choice;
  private final Map<String, Debt> debts = new HashMap<>();
  private final Map<String, Long> barredUntil = new HashMap<>();
  private List<String> counted = List.of();
  private @Nullable Pending pending;

  private @Nullable Stamp myStamp;

  /** The list that this identity wrote last. */
  private List<Stamp> myLists;

  private boolean begun;
  private long nextChangeAt;

  public Witnesses(LocalRun self, Log log, Applier applier, Peers peers) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    roster = log.ledger().roster();
    choice = new WitnessChoice(self, log.ledger(), peers);
    lists = log.ledger().serverLists().witnessLists();
    myStamp = roster.stamp(self.address());
    myLists = lists.stamps(self.address(), self.invocationId());
  }

  /**
   * Takes up the list once the gate has its answers, and returns false if no witness can be named
   * yet. A suspect writes its list again. Before format 5 only the highest version stands, so it
   * goes two on, past one that a lost run left half made.
   */
  public boolean begin() {
    // Safety rules: suspect-rewrites-list, list-held-by-group.
    Identity identity = self.identity();
    ServerEntry entry = roster.entry(self.address());
    if (begun) {
      return true;
    } else if (identity.suspect() || entry == null) {
      List<String> list = entry == null ? List.of() : roster.staying(entry.witnesses());
      if (list.isEmpty()) {
        list = chooseFirstList();
      }
      if (list == null || list.isEmpty()) {
        return false;
      }
      write(list, 2);
    } else if (isFromAnEarlierLife(entry)) {
      counted = identity.countedWitnesses();
      change(lists.get(self.address(), myLists.getFirst()).servers());
    } else if (entry.version() > identity.countedVersion()) {
      await(entry, identity.countedWitnesses(), 0);
    } else {
      counted = identity.countedWitnesses();
    }
    begun = true;
    return true;
  }

  private @Nullable List<String> chooseFirstList() {
    List<String> serving = choice.choose(List.of(), List.of(), false);
    return serving != null && serving.isEmpty()
        ? choice.choose(List.of(), List.of(), true)
        : serving;
  }

  /**
   * A snapshot may keep a list that a power cut then takes from this disk. A plain start would go
   * on under the old list, while a later revert would ask only the members of the lost one.
   */
  private void change(List<String> list) {
    // Safety rule: unsynced-list-suspect.
    self.distrustNextStart();
    write(list, 1);
  }

  private void write(List<String> list, int step) {
    // At a start, an earlier list may still be waiting to count.
    long oldConfirmUpTo = begun ? log.lastUsn() : 0;
    Identity identity = self.identity();
    ServerEntry kept = standingEntry();
    ServerEntry entry =
        new ServerEntry(
            self.address(),
            self.settings().site(),
            self.settings().details(),
            roster.version(self.address()) + step,
            List.copyOf(list),
            identity.invocationId(),
            identity.reason(),
            identity.changedMillis(),
            kept == null ? self.clock().millis() : kept.joinedMillis(),
            kept == null ? identity.cloned() : kept.cloned(),
            self.settings().placement());
    // First, so that whoever has the entry knows what it retires.
    myLists =
        List.of(
            log.originate(0, lists.next(self.address(), entry.invocationId(), entry.witnesses())));
    myStamp = log.originate(entry.version(), entry);
    await(entry, counted, oldConfirmUpTo);
  }

  /**
   * The entry whose rank this server keeps, or null. A clone that had expired begins again as the
   * youngest server. Nor does a clone take over from a server that has left, or the reverse.
   */
  private @Nullable ServerEntry standingEntry() {
    return roster.entry(self.address()) instanceof ServerEntry old
            && !(roster.hasExpired(self.address()) && (old.cloned() || self.identity().cloned()))
        ? old
        : null;
  }

  private void await(ServerEntry entry, List<String> old, long oldConfirmUpTo) {
    pending =
        new Pending(
            entry,
            log.lastUsn(),
            old,
            oldConfirmUpTo,
            new ListPoll(self, log.ledger(), peers, log.lastUsn()));
    self.again();
  }

  /** Makes a pending list count when it may, and passes on the witnesses' confirmations. */
  public void advance() {
    // Safety rule: list-held-by-group.
    if (pending != null) {
      applier.confirm(Math.min(bestHeld(pending.old), pending.oldConfirmUpTo));
      applier.confirm(bestHeld(pending.kept()));
      if (pending.poll.isHeld() && log.durableUsn() >= pending.usn) {
        count(pending.entry);
      } else if (log.durableUsn() >= pending.usn) {
        self.trustNextStart();
      }
    }
    if (pending == null) {
      applier.confirm(bestHeld(counted));
    }
  }

  private void count(ServerEntry entry) {
    self.save(self.identity().counting(entry.version(), entry.witnesses()));
    counted = entry.witnesses();
    pending = null;
    debts.clear();
    nextChangeAt = self.now() + self.patience().relist();
    self.note(Notice.WITNESSES, "witnesses: " + String.join(", ", counted));
  }

  private long bestHeld(List<String> list) {
    long best = 0;
    for (String address : list) {
      Peer peer = peers.reach(address);
      best = peer == null ? best : Math.max(best, peer.outbound().heldUsn());
    }
    return best;
  }

  private boolean anyInReach(List<String> list) {
    for (String address : list) {
      Peer peer = peers.reach(address);
      if (peer != null && peer.isInReach() && !peer.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Replaces witnesses that are silent or lagging, and moves back to the ring's neighbours. */
  public void review() {
    if (!begun || pending != null) {
      return;
    }
    List<String> healthy = new ArrayList<>();
    List<String> standbys = standbysOf(counted);
    for (String address : counted) {
      if (!standbys.contains(address) && isHealthy(address)) {
        healthy.add(address);
      }
    }
    barredUntil.values().removeIf(until -> self.now() >= until);
    if (!self.isServing() && healthy.size() == counted.size() && !isEntryOutdated()) {
      // Clones that start together would each move whenever another one opens.
      return;
    }
    List<String> barred = new ArrayList<>(deserters());
    healthy.removeAll(barred);
    barred.addAll(barredUntil.keySet());
    List<String> list = choice.choose(healthy, barred, false);
    if (list != null && list.isEmpty()) {
      list = choice.choose(healthy, counted, true);
    }
    if (list == null || self.now() < nextChangeAt || !self.disk().hasRoom()) {
      return;
    }
    list = withStandbys(list);
    if (!list.isEmpty() && !isCounted(list)) {
      change(list);
    } else if (isEntryOutdated()) {
      change(counted);
    }
  }

  /**
   * The witnesses and members that are gone, if all witnesses are such mates and the other members
   * are a quorum. That quorum may need this server, which shows nothing without a witness, so it
   * waits for none of them. A rescue may have dropped them from the members already. A site's only
   * member does wait, since its next witness is in another site.
   */
  private List<String> deserters() {
    MemberLists site = log.ledger().siteLists().of(self.settings().site());
    if (!self.isServing()
        || !counted.stream().allMatch(it -> isMate(it) && peers.liveness().isGone(it))) {
      return List.of();
    }
    Set<String> left = site.everyone();
    List<String> gone =
        Stream.concat(counted.stream(), left.stream())
            .filter(it -> !it.equals(self.address()) && peers.liveness().isGone(it))
            .toList();
    gone.forEach(left::remove);
    return left.size() > 1 && site.hasQuorum(left) ? gone : List.of();
  }

  /**
   * Keeps the last witnesses of a small site behind their replacements while they may only have
   * stalled. A list of one member needs the voters to name a witness, so after a WAN cut a mate
   * that had been dropped could confirm nothing. See journal/standby-witness.md.
   */
  private List<String> withStandbys(List<String> chosen) {
    List<String> list = new ArrayList<>(chosen);
    if (!chosen.isEmpty()
        && chosen.stream().noneMatch(this::isMate)
        && log.ledger().siteLists().of(self.settings().site()).members().size() <= 2) {
      roster.staying(counted).stream().filter(this::isMate).filter(this::mayRun).forEach(list::add);
    }
    return list;
  }

  /**
   * Whether an absent server is past its gate, or no dial has yet failed to reach it. One whose
   * disk hangs may never answer a gate, so it gets no longer than a silent one.
   */
  private boolean mayRun(String address) {
    if (peers.liveness().absentMillis(address)
        > self.patience().deadLink() + self.patience().greeting()) {
      return false;
    }
    return peers.find(address) instanceof Peer peer ? peer.isPastGate() : !peers.hasFailed(address);
  }

  /** A working witness of this site comes first, so mates behind another site's are standbys. */
  private List<String> standbysOf(List<String> list) {
    return list.stream().dropWhile(this::isMate).filter(this::isMate).toList();
  }

  private boolean isMate(String address) {
    return roster.entry(address) instanceof ServerEntry entry
        && entry.site().equals(self.settings().site());
  }

  private boolean isCounted(List<String> list) {
    return list.size() == counted.size()
        && list.containsAll(counted)
        && standbysOf(list).equals(standbysOf(counted));
  }

  private boolean isEntryOutdated() {
    ServerEntry entry = roster.entry(self.address());
    return entry == null
        || isFromAnEarlierLife(entry)
        || lists.stamps(self.address()).size() != 1
        || roster.hasDeparted(self.address())
        || !entry.site().equals(self.settings().site())
        || !entry.placement().equals(self.settings().placement())
        || !entry.details().equals(self.settings().details());
  }

  private boolean isHealthy(String address) {
    Peer peer = peers.find(address);
    Debt debt = debts.get(address);
    boolean present = peer != null && peer.isInReach() && !peer.isEmpty();
    if (debt == null
        || (peer != null
            && present
            && (peer.outbound().heldUsn() >= debt.usn || isSpare(address)))) {
      debts.put(address, new Debt(log.lastUsn(), peers.clock().awake()));
      barredUntil.remove(address);
    } else if (peers.clock().awake() - debt.since > self.patience().witness()) {
      if (peer != null && peer.isServing()) {
        barredUntil.put(address, self.now() + self.patience().laggard());
      }
      return false;
    }
    return !roster.isDeclaredGone(address);
  }

  /** Why the entry for this address shows that the disk has lost something, or null. */
  public @Nullable String foreignEntry() {
    Identity identity = self.identity();
    if (identity.suspect() && !begun) {
      return null;
    }
    if (roster.isDeclaredGone(self.address())) {
      return "an operator declared it gone";
    }
    ServerEntry entry = roster.entry(self.address());
    Stamp stamp = roster.stamp(self.address());
    if (entry == null || stamp == null) {
      return null;
    }
    boolean mine =
        (stamp.equals(myStamp) && entry.invocationId().equals(identity.invocationId()))
            || isFromAnEarlierLife(entry);
    return mine ? null : "a peer holds a witness list for this address that the disk lacked";
  }

  /**
   * Whether an entry comes from a run that never knew this identity. This identity's gate has
   * already fetched what that run had shown, or an operator has given it up.
   */
  private boolean isFromAnEarlierLife(ServerEntry entry) {
    // Safety rule: lists-retire-by-name.
    return !entry.invocationId().equals(self.invocationId())
        && myLists.size() == 1
        && myLists.equals(lists.stamps(self.address(), self.invocationId()))
        && !lists.wasSucceeded(self.invocationId());
  }

  /** Whether a server should be following this one in order to confirm. */
  public boolean wants(String address) {
    boolean listed =
        pending == null
            ? counted.contains(address)
            : pending.old.contains(address) || pending.entry.witnesses().contains(address);
    return listed && !isSpare(address);
  }

  /** While a witness at home serves, one in another site would only add two streams to the WAN. */
  private boolean isSpare(String address) {
    return self.isServing()
        && peers.find(address) instanceof Peer peer
        && !peer.isLocal()
        && (pending == null ? counted : pending.kept())
            .stream()
                .map(peers::find)
                .anyMatch(mate ->
                    mate != null
                        && mate.isLocal()
                        && mate.isServing()
                        && mate.quietMillis() < self.timing().quiet());
  }

  /** Whether nothing more can be confirmed before a new list counts. */
  public boolean awaitsList() {
    return pending != null && !anyInReach(pending.kept());
  }

  /** Whether a write made now can be expected to be confirmed. */
  public boolean isInReach() {
    return pending == null
        ? anyInReach(counted)
        : anyInReach(pending.old) && anyInReach(pending.entry.witnesses());
  }

  /** Witnesses that the gate would ask after a revert, whichever list it found. */
  List<String> askedAfterRevert() {
    if (!begun) {
      return roster.witnessesOf(self.address());
    }
    return pending == null || pending.old.isEmpty() ? roster.present(list()) : pending.kept();
  }

  boolean hasBegun() {
    return begun;
  }

  public boolean listCounts() {
    return begun && pending == null;
  }

  public List<String> list() {
    return pending == null ? counted : pending.entry.witnesses();
  }
}
