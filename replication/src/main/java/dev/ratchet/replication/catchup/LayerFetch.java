package dev.ratchet.replication.catchup;

import dev.ratchet.model.Format;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.link.Fitness;
import dev.ratchet.replication.link.InboundReplication;
import dev.ratchet.replication.link.Pacing;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Layers;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.replication.record.LayerOffer;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.replication.wire.Message.Fetching;
import dev.ratchet.replication.wire.Message.LayerAsk;
import dev.ratchet.replication.wire.Message.LayerRelease;
import dev.ratchet.replication.wire.Message.LayerReply;
import dev.ratchet.replication.wire.Message.LayersBusy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes one offer at a time through its steps: asked for, fetched, journaled as a mount, and
 * applied. Nothing is promised before the journal has it, so a fetch can be dropped at any time.
 */
final class LayerFetch {
  static final long BUSY_MILLIS = 200;

  /** How long a source may take to answer, or to send more of a file that it has. */
  private static final long PATIENCE_MILLIS = 10_000;

  /** How long a source whose layers are of no use is left alone. A copy or a replay is tried. */
  private static final long SHUNNED_MILLIS = 5000;

  /** A fetch goes on where the last one failed, so another try costs little. */
  private static final int TRIES = 3;

  private static final long NEVER = Long.MAX_VALUE / 2;

  /** A chain that carries this many times what a server needs would only hold it up. */
  static final int LONG_FETCH_FACTOR = 8;

  /** About how long a serving site takes to apply {@code Tuning.healBacklog} single changes. */
  private static final long REPLAY_MILLIS = 3000;

  /** Long enough for a fetch to show the rate of its line. */
  private static final long TRIAL_MILLIS = 1000;

  /**
   * An offer that is being fetched, and what it would have added when that began.
   *
   * @param onTrial it gives way to a replay if the line proves slow
   */
  record Taken(Peer from, LayerOffer offer, Mount gain, long beganAt, boolean onTrial) {}

  private record Unapplied(LayerOffer offer, long lastUsn) {}

  private final LocalRun self;
  private final Log log;
  private final Vector vector;
  private final Applier applier;
  private final Peers peers;
  private final Pacing pacing;
  private final Layers layers;
  private final long usnAtStart;
  private final SiteFetches site;
  private final LayerSupply supply;
  private final Sources sources;
  private final Deque<Unapplied> unapplied = new ArrayDeque<>();
  private final Map<String, Long> shunnedUntil = new HashMap<>();
  private final Map<String, Long> replayedUntil = new HashMap<>();
  private final Map<String, Integer> failures = new HashMap<>();
  private @Nullable Peer source;
  private @Nullable Taken taken;
  private @Nullable String lackOfRoom;
  private long lackOfRoomUntil;

  /** Present once the files have arrived. */
  private @Nullable TopUp topUp;

  /** Whether the store is ready for all that has arrived. */
  private boolean readied;

  /** Present while this server waits only for its mates. */
  private @Nullable MountBarrier barrier;

  /** Present until the files have arrived. */
  private @Nullable FetchPace pace;

  /** When a mate was first ready with layers while this server was not. */
  private long awaitedAt = NEVER;

  private boolean outrun;

  /** When the first of the fetches for the coming mount began. */
  private long healBeganAt = NEVER;

  private long lastTicket;
  private long question;
  private long patientUntil;
  private long mountedAt;
  private long mountedChanges;

  /** An earlier run may have left files. */
  private boolean hasFiles = true;

  LayerFetch(
      LocalRun self,
      Log log,
      Applier applier,
      Peers peers,
      Pacing pacing,
      Layers layers,
      SiteFetches site,
      LayerSupply supply,
      Sources sources) {
    this.sources = sources;
    this.supply = supply;
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    this.pacing = pacing;
    this.layers = layers;
    this.site = site;
    usnAtStart = log.lastUsn();
    vector = log.ledger().vector();
  }

  boolean isUnderWay() {
    return source != null || taken != null;
  }

  boolean mayAsk(Peer peer) {
    // Safety rule: format-by-all.
    return log.ledger().format() >= Format.FOURTH
        && self.reached(shunnedUntil.getOrDefault(peer.address(), 0L))
        && (peer.inbound().state() == InboundReplication.State.TRIMMED
            || self.reached(replayedUntil.getOrDefault(peer.address(), 0L)));
  }

  void ask(Peer peer) {
    source = peer;
    patientUntil = self.now() + PATIENCE_MILLIS;
    site.asking(peer);
    question = ++lastTicket;
    peer.send(new LayerAsk(question, vector.headsSince(0)));
    if (!peer.isLocal()) {
      // The other site's writes may be waiting for this backlog to cross.
      layers.dial(peer.address());
    }
  }

  void received(Peer peer, LayersBusy busy) {
    if (topUp != null) {
      topUp.received(peer, busy);
    } else if (peer.equals(source) && busy.question() == question) {
      end();
      peer.inbound().postpone(self.now() + BUSY_MILLIS);
      if (!busy.borrower().isEmpty()) {
        sources.suppliesAnother(peer);
        peers.reach(busy.borrower());
      } else if (peer.inbound().state() == InboundReplication.State.BEHIND) {
        // It is in a replay of its own, which may be waiting for this server's changes.
        turnToReplay(peer);
      }
    }
  }

  void received(Peer peer, LayerReply reply) {
    if (topUp != null) {
      topUp.received(peer, reply);
    }
    if (!peer.equals(source) || reply.question() != question) {
      return;
    }
    LayerOffer offer = reply.offer() == null ? null : reply.offer().beyond(vector::head);
    Mount gain = offer == null ? null : offer.mountOn(vector::countedHead);
    if (offer == null || gain == null) {
      shun(peer, SHUNNED_MILLIS);
      end();
    } else if (prefersReplay(peer, offer, gain.count())) {
      turnToReplay(peer);
      end();
    } else if (gain.count() == 0 || comesLast(gain, peer, reply)) {
      // It has yet to fetch or apply what this server lacks, if that is anything.
      peer.inbound().postpone(self.now() + BUSY_MILLIS);
      site.decline(peer);
      end();
    } else if (!peer.isLocal() && site.areComing()) {
      // A mate has asked over another link, and got its offer first.
      end();
    } else {
      taken = new Taken(peer, offer, gain, self.now(), wastesWan(peer, offer, gain.count()));
      pace = new FetchPace(self, peers);
      healBeganAt = Math.min(healBeganAt, self.now());
      hasFiles = true;
      lackOfRoom = null;
      self.note(
          Notice.FETCHING,
          (self.isServing()
                  ? "healing this site in bulk from "
                  : "fetching the latest values from ")
              + peer.address()
              + ": "
              + gain.count()
              + " changes in "
              + (gain.bytes() >> 20)
              + " MB");
      layers.fetch(question, peer.address(), !peer.isLocal(), gain.layers());
    }
  }

  /**
   * A replay is better where the backlog is the source's unapplied tail, and where fetches no
   * longer gain on the writes. At the gate it is also quick enough to be worth sparing a WAN.
   */
  private boolean prefersReplay(Peer peer, LayerOffer offer, long gain) {
    boolean treadsWater =
        self.now() < mountedAt + SHUNNED_MILLIS
            && 2 * gain > mountedChanges
            && gain < 2 * mountedChanges;
    return peer.inbound().state() == InboundReplication.State.BEHIND
        && (gain == 0 || treadsWater || (!self.isServing() && wastesWan(peer, offer, gain)));
  }

  /** Whether the files are only the end of a long fetch of that peer's. */
  private boolean comesLast(Mount gain, Peer peer, LayerReply reply) {
    return !self.isServing()
        && !site.isReady(peer)
        && reply.offer() instanceof LayerOffer whole
        && whole.bytes() > LONG_FETCH_FACTOR * gain.bytes();
  }

  /** A layer comes whole, so a WAN may mostly carry what is held, where a replay would not. */
  private static boolean wastesWan(Peer peer, LayerOffer offer, long gain) {
    return peer.inbound().state() == InboundReplication.State.BEHIND
        && !peer.isLocal()
        && offer.writes() > 2 * gain;
  }

  private boolean isSlowerThanReplay(Taken fetch) {
    double replayMillis = (double) REPLAY_MILLIS * fetch.gain.count() / self.tuning().healBacklog();
    return fetch.onTrial
        && self.reached(fetch.beganAt + TRIAL_MILLIS)
        && layers.intake().bytes() * replayMillis
            < (double) fetch.gain.bytes() * (self.now() - fetch.beganAt);
  }

  /** From here on the source may fail, or supply another. */
  void arrived(long ticket) {
    if (ticket == question && taken != null) {
      pace = null;
      release();
      topUp = new TopUp(self, log, peers, layers, site, supply, () -> ++lastTicket, taken);
    } else if (topUp == null || !topUp.arrived(ticket)) {
      return;
    }
    question = ticket;
    readied = false;
    layers.ready(ticket, topUp.gain().layers());
  }

  void fetched(long ticket, Layers.@Nullable Failure failure) {
    if (ticket != question || taken == null) {
      if (topUp != null) {
        topUp.failed(ticket);
      }
    } else if (failure == null) {
      failures.clear();
      sources.forgive();
      readied = true;
    } else if (failure.lacksRoom()) {
      lackOfRoom = "No room to fetch the latest values: " + failure.cause() + ". Free some space.";
      lackOfRoomUntil = self.now() + 2 * SHUNNED_MILLIS;
      self.note(Notice.ALARM, lackOfRoom);
      peers.all().forEach(peer -> peer.inbound().postpone(self.now() + SHUNNED_MILLIS));
      end();
      discardFiles();
    } else {
      fail(taken.from, failure.cause());
    }
  }

  private void fail(Peer peer, String cause) {
    self.note(Notice.CATCHING_UP, "the fetch from " + peer.address() + " failed: " + cause);
    peer.inbound().postpone(self.now() + BUSY_MILLIS);
    if (failures.merge(peer.address(), 1, Integer::sum) >= TRIES) {
      // The fault may pass, so the replay gets only the time that it needs to get some way.
      shun(peer, REPLAY_MILLIS);
    }
    end();
  }

  private void shun(Peer peer, long millis) {
    shunnedUntil.put(peer.address(), self.now() + millis);
    site.decline(peer);
  }

  /**
   * Unlike shunning, this ends if the replay meets a mount or a trim. The only way left would be a
   * copy of the whole directory.
   */
  private void turnToReplay(Peer peer) {
    replayedUntil.put(peer.address(), self.now() + SHUNNED_MILLIS);
    site.decline(peer);
  }

  void advance() {
    while (!unapplied.isEmpty() && unapplied.element().lastUsn <= applier.appliedUsn()) {
      unapplied.remove();
    }
    if (pace != null) {
      pace.measure(layers.intake());
    }
    if (taken != null && topUp != null) {
      awaitSite(taken, topUp);
    }
    outrun = taken != null && barrier == null && self.isServing() && (outrun || isOutrun(taken));
    if (taken != null && (topUp == null ? taken.gain : topUp.gain()).isCoveredBy(vector::head)) {
      end();
    } else if (source != null) {
      // Keeps the link from being closed as idle. On a slow line the files hold up its pulses.
      peers.reach(source.address());
      if (source.isLocal() ? !source.isInReach() : source.isClosed()) {
        fail(source, "it is out of reach");
      } else if (taken == null && self.reached(patientUntil)) {
        sources.passOver(source);
        fail(source, "it made no offer");
      } else if (pace != null && pace.unfedMillis() > PATIENCE_MILLIS && site.isReady(source)) {
        sources.passOver(source);
        fail(source, "it sends nothing");
      } else if (pace != null && pace.hangs()) {
        release();
      } else if (taken != null && isSlowerThanReplay(taken)) {
        self.note(Notice.CATCHING_UP, "the line is too slow for layers that are mostly held here");
        turnToReplay(source);
        end();
      }
    } else if (taken != null
        && topUp != null
        && barrier != null
        && self.disk().hasRoom()
        && barrier.isOpen()) {
      mount(topUp.whole(), topUp.gain(), taken.beganAt);
    }
    log.setAwaitsLayers(taken != null);
  }

  private void awaitSite(Taken fetch, TopUp more) {
    MemberLists members = log.ledger().siteLists().of(self.settings().site());
    more.advance(readied, members.hasQuorum(site.waiting()));
    if (!readied || more.isPending()) {
      barrier = null;
    } else if (barrier == null) {
      barrier = new MountBarrier(self, peers, site, members, healBeganAt, fetch.beganAt);
      awaitedAt = NEVER;
    }
  }

  /**
   * Streams may have brought some of it meanwhile. The files stay those that the store has readied.
   */
  private void mount(LayerOffer offer, Mount gain, long beganAt) {
    Mount mount = offer.mountOn(vector::countedHead);
    end();
    forgetHeal();
    if (mount == null || !log.mount(new Mount(gain.layers(), mount.ranges(), mount.controls()))) {
      return;
    }
    mountedAt = self.now();
    mountedChanges = mount.count();
    log.raise(offer.end());
    unapplied.add(new Unapplied(offer, log.lastUsn()));
    if (self.isServing()) {
      pacing.backlogEntered();
    }
    self.note(
        Notice.MOUNTED,
        "mounted "
            + mount.layers().size()
            + " layers with "
            + mount.count()
            + " changes, copied in "
            + (self.now() - beganAt)
            + " ms");
  }

  /** The source, if it lags and this server waits for it. */
  @Nullable Peer laggingSource() {
    return source != null && source.lags() && (pace == null || pace.isHeldUpBySource())
        ? source
        : null;
  }

  Fitness.Fetch standing() {
    if (taken == null || barrier != null) {
      return Fitness.Fetch.NONE;
    }
    return outrun ? Fitness.Fetch.OUTRUN : pace == null ? Fitness.Fetch.SOUND : pace.standing();
  }

  /** Whether mates that were ready have mounted without this server, or have waited long enough. */
  private boolean isOutrun(Taken fetch) {
    if (!site.waiting().isEmpty()) {
      awaitedAt = Math.min(awaitedAt, self.now());
      return self.now() - awaitedAt
          > MountBarrier.patienceMillis(
              awaitedAt - fetch.beganAt, standing() == Fitness.Fetch.LAGS);
    }
    return awaitedAt != NEVER && site.goneAhead().isPresent();
  }

  /** The mates that keep it from mounting what it has fetched. */
  List<String> awaitedMates() {
    return barrier == null ? List.of() : barrier.overdue();
  }

  /** Drops whatever is under way. The files that have arrived stay. */
  void end() {
    layers.cancelFetch();
    if (topUp != null) {
      topUp.cancel();
    }
    if (taken != null) {
      if (source != null || pace != null) {
        supply.withdraw(taken.offer);
      }
      peers.all().forEach(peer -> peer.inbound().retryIfBehind());
    }
    release();
    taken = null;
    topUp = null;
    readied = false;
    barrier = null;
    pace = null;
    awaitedAt = NEVER;
    outrun = false;
  }

  private void release() {
    if (source != null) {
      source.send(new LayerRelease());
      source = null;
    }
  }

  /** Files of a failed fetch stay until the catch-up is over, since the next may need the same. */
  void tidy() {
    if (self.isServing() && !isUnderWay()) {
      forgetHeal();
      discardFiles();
    }
  }

  private void forgetHeal() {
    healBeganAt = NEVER;
  }

  /** Not while the store needs them for a mount, which may be an earlier run's. */
  private void discardFiles() {
    if (hasFiles && unapplied.isEmpty() && applier.appliedUsn() >= usnAtStart) {
      hasFiles = false;
      layers.discardFetched();
    }
  }

  /** The offers whose files are here or on their way, and not yet in the store. */
  List<LayerOffer> unappliedOffers() {
    List<LayerOffer> offers = new ArrayList<>();
    unapplied.forEach(each -> offers.add(each.offer));
    if (taken != null) {
      offers.add(taken.offer);
    }
    if (topUp != null && topUp.further() instanceof LayerOffer further) {
      offers.add(further);
    }
    return offers;
  }

  Fetching news() {
    if (taken != null) {
      return new Fetching(
          topUp == null ? taken.offer.end() : topUp.end(), barrier != null, supply.borrower());
    }
    return self.isServing() && lackOfRoom() == null && site.areComingToClients()
        ? Fetching.SEEKING
        : Fetching.NOTHING;
  }

  ReplicaStatus.@Nullable CatchUp progress() {
    if (taken == null) {
      return null;
    }
    long count = taken.gain.count();
    long arrived =
        source == null
            ? count
            : (long) ((double) count * layers.intake().bytes() / taken.gain.bytes());
    return new ReplicaStatus.CatchUp(arrived, count - arrived, self.now() - taken.beganAt);
  }

  /** Why nothing can be fetched, as sentences; or null. */
  @Nullable String lackOfRoom() {
    return self.now() < lackOfRoomUntil ? lackOfRoom : null;
  }
}
