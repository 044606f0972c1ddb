package dev.ratchet.replication.link;

import dev.ratchet.model.Format;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Network;
import dev.ratchet.replication.port.ReplicaStatus.LinkStatus;
import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.replication.wire.Message.Hello;
import dev.ratchet.replication.wire.Message.Pulse;
import dev.ratchet.replication.wire.Message.Rejection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Dials on demand, keeps one link to each address, and closes links that are dead or idle. */
public final class Peers {
  private static final long BUSY_CHANGES_A_SECOND = 100;

  private static final int IDLE_SHARE_OF_AGE = 4;

  /** The attempts to reach one address since a link to it last worked. */
  private static final class Dial {
    boolean pending;
    long startedAt;
    long retryAt;
    int failures;

    /** After a pause they prove nothing. */
    void forgetFailures(long now) {
      failures = 0;
      retryAt = now;
    }
  }

  /** A link whose hello has not arrived. {@code address} is null if it was accepted. */
  private record Stranger(@Nullable String address, long since, boolean saidHello) {}

  private final LocalRun self;
  private final Log log;
  private final Network network;
  private final Outbox outbox;
  private final Membership membership;
  private final AwakeClock clock;
  private final DiskPace diskPace;
  private final StorePace storePace;
  private final Fitness fitness;
  private final ActivePeers active = new ActivePeers();
  private final Liveness liveness = new Liveness(this);
  private final Map<Long, Stranger> strangers = new LinkedHashMap<>();
  private final Map<Long, Peer> byLink = new HashMap<>();
  private final Map<String, Peer> byAddress = new LinkedHashMap<>();
  private final Map<String, Dial> dials = new HashMap<>();
  private final Map<String, Long> closedAt = new HashMap<>();
  private final Map<String, String> aliases = new HashMap<>();
  private List<Peer> all = List.of();
  private long revision;
  private long countedAt;
  private long countedChanges;
  private boolean busy;
  private @Nullable Pulse lastPulse;
  private long nextPulseAt;

  public Peers(LocalRun self, Log log, Network network, Outbox outbox) {
    this.self = self;
    this.log = log;
    this.network = network;
    this.outbox = outbox;
    membership = new Membership(self, log.ledger());
    clock = new AwakeClock(self);
    diskPace = new DiskPace(self, log, clock);
    storePace = new StorePace(self, clock);
    fitness = new Fitness(self, log.ledger(), this);
  }

  /** The link to an address, if there is one. If not, this dials it when a retry is due. */
  public @Nullable Peer reach(String address) {
    Peer peer = byAddress.get(address);
    if (peer != null) {
      peer.needed();
    } else if (!address.equals(self.address())) {
      Dial dial = dials.computeIfAbsent(address, _ -> new Dial());
      if (!dial.pending && self.reached(dial.retryAt)) {
        dial.pending = true;
        dial.startedAt = clock.awake();
        strangers.put(network.connect(address), new Stranger(address, clock.awake(), false));
      }
    }
    return peer;
  }

  public @Nullable Peer find(String address) {
    return byAddress.get(address);
  }

  public boolean isInReach(String address) {
    Peer peer = byAddress.get(address);
    return peer != null && peer.isInReach();
  }

  /** Whether a first dial is still young, so that the address may yet turn out to be usable. */
  public boolean isUndecided(String address) {
    Dial dial = dials.get(address);
    return dial != null
        && dial.pending
        && dial.failures == 0
        && !clock.reached(dial.startedAt + self.patience().dial());
  }

  /** Whether there is no link to the address, and the last attempt at one failed. */
  public boolean hasFailed(String address) {
    Dial dial = dials.get(address);
    return dial != null && dial.failures > 0;
  }

  /** The configured seeds, under the addresses that they advertise where those are known. */
  public List<String> seeds() {
    List<String> seeds = new ArrayList<>();
    for (String seed : self.settings().seeds()) {
      seeds.add(aliases.getOrDefault(seed, seed));
    }
    return seeds;
  }

  /** A snapshot, so links may close while it is walked. */
  public List<Peer> all() {
    return all;
  }

  /**
   * Those of {@link #all} that have a duty, a stream or a question to answer, and those that have
   * been reached or have sent more than a pulse since the links were last served.
   */
  public List<Peer> active() {
    return active.list();
  }

  void dropThoseAtRest() {
    active.dropThoseAtRest();
  }

  /** Rises whenever a peer comes or goes. */
  public long revision() {
    return revision;
  }

  Timing timing() {
    return self.timing();
  }

  public Liveness liveness() {
    return liveness;
  }

  public Fitness fitness() {
    return fitness;
  }

  public StorePace storePace() {
    return storePace;
  }

  public AwakeClock clock() {
    return clock;
  }

  /** The most changes that any one peer is known to have yet to send. */
  public long backlog() {
    long most = 0;
    for (Peer peer : active()) {
      most = Math.max(most, peer.inbound().backlog());
    }
    return most;
  }

  public List<LinkStatus> status() {
    List<LinkStatus> links = new ArrayList<>();
    for (Peer peer : all) {
      links.add(
          new LinkStatus(
              peer.address(),
              peer.hello().site(),
              peer.isServing(),
              peer.inbound().state() == InboundReplication.State.ACTIVE,
              peer.outbound().isActive(),
              peer.outbound().lagChanges(),
              peer.silentMillis()));
    }
    return links;
  }

  public Membership membership() {
    return membership;
  }

  public @Nullable Peer onLink(long link) {
    return byLink.get(link);
  }

  public void opened(long link) {
    strangers.merge(
        link,
        new Stranger(null, clock.awake(), true),
        (dial, _) -> new Stranger(dial.address, dial.since, true));
    Ledger ledger = log.ledger();
    outbox.add(
        link,
        new Hello(
            self.address(),
            self.settings().site(),
            self.run(),
            self.identity().invocationId(),
            ledger.lineage().earlier(),
            self.isEmpty(),
            ledger.electorate().settled() != null,
            pulse(),
            ledger.epochs(),
            membership.rivalEpoch(),
            membership.fence().known(),
            membership.fence().isAccepted(),
            Format.NEWEST),
        false);
  }

  /** Returns the new peer, or null if the link is not kept. */
  public @Nullable Peer greeted(long link, Hello hello) {
    Stranger stranger = strangers.remove(link);
    if (stranger == null) {
      return null;
    }
    if (FormatFence.refusalOf(hello, self, log.ledger()) instanceof Rejection rejection) {
      reject(link, stranger, rejection);
      return null;
    }
    if (!membership.greeted(hello)) {
      reject(link, stranger, membership.refusalOf(hello));
      return null;
    }
    String dialled = stranger.address;
    if (dialled != null && !dialled.equals(hello.address())) {
      aliases.put(dialled, hello.address());
      failed(dialled);
    }
    Peer old = byAddress.get(hello.address());
    if (hello.address().equals(self.address())
        || (old != null && outranks(old, hello, dialled != null))) {
      network.close(link);
      return null;
    }
    if (old != null) {
      close(old);
    }
    Peer peer = new Peer(self, clock, log, outbox, active, link, hello, dialled != null);
    dials.remove(hello.address());
    byLink.put(link, peer);
    byAddress.put(hello.address(), peer);
    changed();
    dropLateDials(hello.address());
    return peer;
  }

  /**
   * A dial that a cut has held up would replace the new link in the middle of its work, and all
   * that was in flight would cross again. One that has just said hello stays, since the other end
   * may have chosen it already.
   */
  private void dropLateDials(String address) {
    for (Map.Entry<Long, Stranger> entry : List.copyOf(strangers.entrySet())) {
      Stranger dial = entry.getValue();
      if (address.equals(dial.address)
          && (!dial.saidHello || clock.awake() - dial.since > self.patience().dial())) {
        long link = entry.getKey();
        network.close(link);
        strangers.remove(link);
      }
    }
  }

  /** The link stays a stranger's, so that the reason leaves before the link is closed. */
  private void reject(long link, Stranger stranger, @Nullable Message reason) {
    strangers.put(link, stranger);
    if (reason != null) {
      outbox.add(link, reason, false);
    }
  }

  /** The next link to the sender begins with a hello that it admits. */
  public void received(Peer peer, Message.Reopened terms) {
    if (membership.fence().join(terms)) {
      close(peer);
      closeUnadmitted();
    }
  }

  public void closeUnadmitted() {
    all.stream().filter(peer -> !membership.admits(peer.hello())).forEach(this::close);
  }

  /** When two servers dial each other at once, both keep the link that the lower address made. */
  private boolean outranks(Peer old, Hello hello, boolean dialled) {
    boolean iAmLower = self.address().compareTo(hello.address()) < 0;
    return old.silentMillis() < timing().reach()
        && old.run().equals(hello.run())
        && old.wasDialled() != dialled
        && old.wasDialled() == iAmLower;
  }

  public void closed(long link) {
    Stranger stranger = strangers.remove(link);
    if (stranger != null && stranger.address != null) {
      failed(stranger.address);
    }
    Peer peer = byLink.remove(link);
    if (peer != null) {
      peer.close();
      byAddress.remove(peer.address());
      changed();
      // The site's writes wait until a dial tells a dead server from a broken link.
      Long before = closedAt.put(peer.address(), self.now());
      boolean atOnce =
          peer.isLocal() && (before == null || self.now() - before > timing().links().flap());
      dials.computeIfAbsent(peer.address(), _ -> new Dial()).retryAt =
          self.now() + (atOnce ? 0 : timing().links().firstRetry());
    }
  }

  private void changed() {
    revision++;
    all = List.copyOf(byAddress.values());
    active.reset(all);
  }

  private void failed(String address) {
    Dial dial = dials.get(address);
    if (dial != null) {
      dial.pending = false;
      long doubled = timing().links().firstRetry() << Math.min(++dial.failures, 8);
      dial.retryAt = self.now() + Math.min(timing().links().lastRetry(), doubled);
    }
  }

  private void close(Peer peer) {
    network.close(peer.link());
    closed(peer.link());
  }

  /** Whether so many changes are coming in that a round trip has some in flight. */
  boolean isBusy() {
    return busy;
  }

  public void closeDead() {
    if (self.now() - countedAt >= 1000) {
      busy = log.received() - countedChanges >= BUSY_CHANGES_A_SECOND;
      countedAt = self.now();
      countedChanges = log.received();
    }
    if (clock.hasThawed()) {
      dials.values().forEach(dial -> dial.forgetFailures(self.now()));
    }
    for (Map.Entry<Long, Stranger> entry : List.copyOf(strangers.entrySet())) {
      if (clock.awake() - entry.getValue().since > self.patience().greeting()) {
        long link = entry.getKey();
        network.close(link);
        closed(link);
      }
    }
    // Every start asks the voters, and after a power cut each would keep a link to every server.
    long idleLimit =
        Math.clamp(
            self.ageMillis() / IDLE_SHARE_OF_AGE,
            self.patience().voters(),
            self.patience().idleLink());
    closeUnadmitted();
    for (Peer peer : all) {
      if (peer.silentMillis() > self.patience().deadLink()
          || (peer.idleMillis() > idleLimit && peer.wasDialled())) {
        close(peer);
      }
    }
  }

  /** Whether this is the first serving member of its site. Two may think so at once. */
  public boolean leadsSite() {
    for (String member : log.ledger().siteLists().of(self.settings().site()).members()) {
      if (member.equals(self.address())) {
        return self.isServing() && self.disk().hasRoom();
      } else if (find(member) instanceof Peer peer && peer.isServing()) {
        return false;
      }
    }
    return false;
  }

  /** What this server's pulse tells the others: it serves, and its disk has room and keeps up. */
  public boolean canBeLeanedOn() {
    return self.takesChanges() && !diskPace.isSlow() && !storePace.isSlow() && !fitness.isOutrun();
  }

  /** Whether one sync here has outlasted a request, while a mate's disk works. */
  public boolean diskHangs() {
    return diskPace.hungMillis() > self.timing().request();
  }

  /** What its mates see as {@link Peer#isFit}. */
  public boolean isFit() {
    return canBeLeanedOn() && !fitness.lags();
  }

  /** Makes every peer active if the pulse has news, or its period has come round. */
  Pulse nextPulse() {
    Pulse pulse = pulse();
    if (Peer.isNews(lastPulse, pulse) || self.now() >= nextPulseAt) {
      long period = self.timing().pulse();
      nextPulseAt = (Math.floorDiv(self.now(), period) + 1) * period;
      lastPulse = pulse;
      active.addAll();
    }
    self.reached(nextPulseAt);
    return pulse;
  }

  private Pulse pulse() {
    diskPace.measure(active());
    return new Pulse(
        canBeLeanedOn(),
        self.identity().suspect(),
        log.durableUsn(),
        self.isServing(),
        self.isVouched());
  }
}
