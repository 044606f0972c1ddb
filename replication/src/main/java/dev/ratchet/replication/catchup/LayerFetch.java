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

  private sealed interface Stage {}

  private record Idle() implements Stage {}

  private record Asking(long patientUntil) implements Stage {}

  private sealed interface Accepted extends Stage {
    Taken taken();

    /** What the files would add. */
    default Mount gain() {
      return taken().gain;
    }
  }

  private record Copying(Taken taken, FetchPace pace) implements Accepted {}

  /** The offer's files are here. Further ones may be on their way. */
  private sealed interface Arrived extends Accepted {
    TopUp topUp();

    @Override
    default Mount gain() {
      return topUp().gain();
    }
  }

  private record Readying(Taken taken, TopUp topUp) implements Arrived {}

  /** The store is ready for all that has arrived. */
  private record Readied(Taken taken, TopUp topUp) implements Arrived {}

  /** Only its mates keep this server from mounting. */
  private record Waiting(Taken taken, TopUp topUp, MountBarrier barrier) implements Arrived {}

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
  private final Loan loan = new Loan(this::nextTicket);
  private Stage stage = new Idle();

  /** Names the fetch or the readying whose end this server waits for. */
  private long storeTicket;

  private @Nullable String lackOfRoom;
  private long lackOfRoomUntil;

  /** When a mate was first ready with layers while this server was not. */
  private long awaitedAt = NEVER;

  private boolean outrun;

  /** When the first of the fetches for the coming mount began. */
  private long healBeganAt = NEVER;

  private long lastTicket;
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

  private long nextTicket() {
    return ++lastTicket;
  }

  boolean isUnderWay() {
    return !(stage instanceof Idle);
  }

  boolean mayAsk(Peer peer) {
    // Safety rule: format-by-all.
    return log.ledger().format() >= Format.FOURTH
        && self.reached(shunnedUntil.getOrDefault(peer.address(), 0L))
        && (peer.inbound().state() == InboundReplication.State.TRIMMED
            || self.reached(replayedUntil.getOrDefault(peer.address(), 0L)));
  }

  void ask(Peer peer) {
    stage = new Asking(peers.clock().awake() + PATIENCE_MILLIS);
    site.asking(peer);
    loan.ask(peer, vector.headsSince(0));
    if (!peer.isLocal()) {
      // The other site's writes may be waiting for this backlog to cross.
      layers.dial(peer.address());
    }
  }

  void received(Peer peer, LayersBusy busy) {
    if (stage instanceof Arrived arrived) {
      arrived.topUp().received(peer, busy);
    } else if (loan.isAnsweredBy(peer, busy.question())) {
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
    if (stage instanceof Arrived arrived) {
      arrived.topUp().received(peer, reply);
    }
    if (!loan.isAnsweredBy(peer, reply.question())) {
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
      Taken taken =
          new Taken(peer, offer, gain, peers.clock().awake(), wastesWan(peer, offer, gain.count()));
      stage = new Copying(taken, new FetchPace(self, peers));
      storeTicket = loan.ticket();
      healBeganAt = Math.min(healBeganAt, taken.beganAt);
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
      layers.fetch(storeTicket, peer.address(), !peer.isLocal(), gain.layers());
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
        && peers.clock().reached(fetch.beganAt + TRIAL_MILLIS)
        && layers.intake().bytes() * replayMillis
            < (double) fetch.gain.bytes() * (peers.clock().awake() - fetch.beganAt);
  }

  /** From here on the source may fail, or supply another. */
  void arrived(long ticket) {
    if (stage instanceof Copying copying && ticket == loan.ticket()) {
      loan.release();
      Taken taken = copying.taken;
      ready(
          ticket,
          taken,
          new TopUp(self, log, peers, layers, site, supply, this::nextTicket, taken));
    } else if (stage instanceof Arrived arrived && arrived.topUp().arrived(ticket)) {
      ready(ticket, arrived.taken(), arrived.topUp());
    }
  }

  private void ready(long ticket, Taken taken, TopUp topUp) {
    stage = new Readying(taken, topUp);
    storeTicket = ticket;
    layers.ready(ticket, topUp.gain().layers());
  }

  void fetched(long ticket, Layers.@Nullable Failure failure) {
    if (!(stage instanceof Accepted accepted) || ticket != storeTicket) {
      if (stage instanceof Arrived arrived) {
        arrived.topUp().failed(ticket);
      }
    } else if (failure == null) {
      failures.clear();
      sources.forgive();
      if (stage instanceof Readying(Taken taken, TopUp topUp)) {
        stage = new Readied(taken, topUp);
      }
    } else if (failure.lacksRoom()) {
      lackOfRoom = "No room to fetch the latest values: " + failure.cause() + ". Free some space.";
      lackOfRoomUntil = self.now() + 2 * SHUNNED_MILLIS;
      self.note(Notice.ALARM, lackOfRoom);
      peers.all().forEach(peer -> peer.inbound().postpone(self.now() + SHUNNED_MILLIS));
      end();
      discardFiles();
    } else {
      fail(accepted.taken().from, failure.cause());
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
    if (stage instanceof Copying copying) {
      copying.pace.measure(layers.intake());
    } else if (stage instanceof Arrived arrived) {
      awaitSite(arrived.taken(), arrived.topUp());
    }
    outrun =
        stage instanceof Accepted accepted
            && !(stage instanceof Waiting)
            && self.isServing()
            && (outrun || isOutrun(accepted.taken()));
    if (stage instanceof Accepted accepted && accepted.gain().isCoveredBy(vector::head)) {
      end();
    } else if (loan.source() instanceof Peer source) {
      watch(source);
    } else if (stage instanceof Waiting(Taken taken, TopUp topUp, MountBarrier barrier)
        && self.disk().hasRoom()
        && barrier.isOpen()) {
      mount(topUp.whole(), topUp.gain(), taken.beganAt);
    }
    log.setAwaitsLayers(stage instanceof Accepted);
  }

  private void watch(Peer source) {
    // Keeps the link from being closed as idle. On a slow line the files hold up its pulses.
    peers.reach(source.address());
    if (source.isLocal() ? !source.isInReach() : source.isClosed()) {
      fail(source, "it is out of reach");
    } else if (stage instanceof Asking asking && peers.clock().reached(asking.patientUntil)) {
      sources.passOver(source);
      fail(source, "it made no offer");
    } else if (stage instanceof Copying(Taken taken, FetchPace pace)) {
      if (pace.unfedMillis() > PATIENCE_MILLIS && site.isReady(source)) {
        sources.passOver(source);
        fail(source, "it sends nothing");
      } else if (pace.hangs()) {
        loan.release();
      } else if (isSlowerThanReplay(taken)) {
        self.note(Notice.CATCHING_UP, "the line is too slow for layers that are mostly held here");
        turnToReplay(source);
        end();
      }
    }
  }

  private void awaitSite(Taken taken, TopUp topUp) {
    MemberLists members = log.ledger().siteLists().of(self.settings().site());
    boolean readied = !(stage instanceof Readying);
    topUp.advance(readied, members.hasQuorum(site.waiting()));
    if (readied && topUp.isPending()) {
      stage = new Readied(taken, topUp);
    } else if (stage instanceof Readied) {
      MountBarrier barrier =
          new MountBarrier(self, peers, site, members, healBeganAt, taken.beganAt);
      stage = new Waiting(taken, topUp, barrier);
      awaitedAt = NEVER;
    }
  }

  /**
   * Streams may have brought some of it meanwhile. The files stay those that the store has readied.
   */
  private void mount(LayerOffer offer, Mount gain, long beganAt) {
    Mount mount = offer.mountOn(vector::countedHead);
    end();
    healBeganAt = NEVER;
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
            + (peers.clock().awake() - beganAt)
            + " ms");
  }

  /** The source, if it holds up its files and this server waits for it. */
  @Nullable Peer laggingSource() {
    return loan.source() instanceof Peer source
            && source.holdsUpFiles()
            && (!(stage instanceof Copying copying) || copying.pace.isHeldUpBySource())
        ? source
        : null;
  }

  Fitness.Fetch standing() {
    return switch (stage) {
      case Idle _, Asking _, Waiting _ -> Fitness.Fetch.NONE;
      case Copying copying -> outrun ? Fitness.Fetch.OUTRUN : copying.pace.standing();
      case Readying _, Readied _ -> outrun ? Fitness.Fetch.OUTRUN : Fitness.Fetch.SOUND;
    };
  }

  /** Whether mates that were ready have mounted without this server, or have waited long enough. */
  private boolean isOutrun(Taken fetch) {
    if (!site.waiting().isEmpty()) {
      awaitedAt = Math.min(awaitedAt, peers.clock().awake());
      return peers.clock().awake() - awaitedAt
          > MountBarrier.patienceMillis(
              awaitedAt - fetch.beganAt, standing() == Fitness.Fetch.LAGS);
    }
    return awaitedAt != NEVER && site.goneAhead().isPresent();
  }

  /** The mates that keep it from mounting what it has fetched. */
  List<String> awaitedMates() {
    return stage instanceof Waiting waiting ? waiting.barrier.overdue() : List.of();
  }

  /** Drops whatever is under way. The files that have arrived stay. */
  void end() {
    layers.cancelFetch();
    if (stage instanceof Arrived arrived) {
      arrived.topUp().cancel();
    } else if (stage instanceof Copying copying) {
      supply.withdraw(copying.taken.offer);
    }
    if (stage instanceof Accepted) {
      peers.all().forEach(peer -> peer.inbound().retryIfBehind());
    }
    loan.release();
    stage = new Idle();
    awaitedAt = NEVER;
    outrun = false;
  }

  /** Files of a failed fetch stay until the catch-up is over, since the next may need the same. */
  void tidy() {
    if (self.isServing() && !isUnderWay()) {
      healBeganAt = NEVER;
      discardFiles();
    }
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
    if (stage instanceof Accepted accepted) {
      offers.add(accepted.taken().offer);
    }
    if (stage instanceof Arrived arrived
        && arrived.topUp().further() instanceof LayerOffer further) {
      offers.add(further);
    }
    return offers;
  }

  Fetching news() {
    if (stage instanceof Copying copying) {
      return new Fetching(copying.taken.offer.end(), false, supply.borrower());
    } else if (stage instanceof Arrived arrived) {
      return new Fetching(arrived.topUp().end(), stage instanceof Waiting, supply.borrower());
    }
    return self.isServing() && lackOfRoom() == null && site.areComingToClients()
        ? Fetching.SEEKING
        : Fetching.NOTHING;
  }

  ReplicaStatus.@Nullable CatchUp progress() {
    if (!(stage instanceof Accepted accepted)) {
      return null;
    }
    Taken taken = accepted.taken();
    long count = taken.gain.count();
    long arrived =
        loan.source() == null
            ? count
            : (long) ((double) count * layers.intake().bytes() / taken.gain.bytes());
    return new ReplicaStatus.CatchUp(
        arrived, count - arrived, peers.clock().awake() - taken.beganAt);
  }

  /** Why nothing can be fetched, as sentences; or null. */
  @Nullable String lackOfRoom() {
    return self.now() < lackOfRoomUntil ? lackOfRoom : null;
  }
}
