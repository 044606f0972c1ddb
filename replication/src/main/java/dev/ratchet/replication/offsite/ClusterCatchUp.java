package dev.ratchet.replication.offsite;

import dev.ratchet.model.SessionWaiter;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Gather;
import dev.ratchet.replication.wire.Message.Gathered;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Brings this server up to date with every site. A wave goes out along the tree, and each server
 * answers once it holds all that those beyond it could have acknowledged when they were asked. The
 * answers name the sites that the wave has reached. Those that the tree has missed are then asked
 * directly, each for itself alone.
 *
 * <p>A wave may follow a record of notices. Each server then answers once it shows that, and so
 * hands over all that it had journaled before. Where the wave enters a site, it waits until the
 * whole site does. A site that the record does not reach for as long as one waits before it saves
 * alone is only heard.
 *
 * <p>A server's callers share its wave. While one lasts, another follows each second, which finds
 * the lines that have filled up since.
 */
final class ClusterCatchUp {

  /** This server's part in a wave. It is kept until it is due, so that no circle repeats it. */
  private static final class Wave {
    final Position name;
    final @Nullable Peer asker;
    final long beganAt;
    final long noticeUsn;

    /** The callers of this server's own wave. */
    final List<WaveWaiter> waiters = new ArrayList<>(0);

    /** This journal's end when its own wave had all answers. */
    long showUsn = -1;

    final Set<Peer> asked = new HashSet<>();

    /** The answers whose changes have yet to come. */
    final Map<Peer, Gathered> answers = new LinkedHashMap<>();

    final Set<String> sites = new TreeSet<>();

    /** Those of them that have shown the record. */
    final Set<String> noticed = new TreeSet<>();

    /** Whether this server's site has been asked to show the record, and has yet to answer. */
    boolean awaitsNotice;

    /** This journal's end when it was first seen to hold the record, or 0. */
    long heldUsn;

    /** Whether it asks only for this server's site, and so goes no further. */
    boolean direct;

    boolean spread;

    /** Whether it is not known yet if this server shows all that its site has acknowledged. */
    boolean awaitsSite;

    boolean leftTree;
    boolean gathered;

    /** Whether a neighbour has named a change that this server does not show yet. */
    boolean relaysUnshown;

    /** Whether it has gone on without a line that is alive but full, here or further on. */
    boolean blocked;

    Wave(Position name, long noticeUsn, @Nullable Peer asker, long beganAt) {
      this.noticeUsn = noticeUsn;
      this.name = name;
      this.asker = asker;
      this.beganAt = beganAt;
    }

    boolean hasAll() {
      return asked.isEmpty() && answers.isEmpty();
    }
  }

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final Map<Position, Wave> waves = new LinkedHashMap<>();
  private final Map<Position, Wave> open = new LinkedHashMap<>();

  /** When each server in another site was first asked, until it says that some wave has come. */
  private final Map<Peer, Long> unacknowledged = new HashMap<>();

  private final List<Wave> direct = new ArrayList<>();
  private final List<WaveWaiter> next = new ArrayList<>();
  private final List<Wave> own = new ArrayList<>();
  private long count;
  private long lastBeganAt;
  private long nextNoticeUsn;
  private boolean twoSites;
  private boolean leftOut;
  private long syncedUsn;
  private long syncedAt;

  ClusterCatchUp(LocalRun self, Log log, Applier applier, Peers peers) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
  }

  void await(WaveWaiter waiter, long noticeUsn) {
    nextNoticeUsn = Math.max(nextNoticeUsn, noticeUsn);
    next.add(waiter);
  }

  void received(Peer peer, Gather gather) {
    if (open.containsKey(gather.wave())) {
      unacknowledged.remove(peer);
    }
    if (peer.run().equals(gather.wave().run()) && !peer.isInTree()) {
      Wave part = new Wave(gather.wave(), gather.noticeUsn(), peer, self.now());
      part.direct = true;
      direct.add(part);
    } else if (waves.containsKey(gather.wave())) {
      peer.send(nothing(gather.wave()));
    } else {
      join(gather.wave(), gather.noticeUsn(), peer);
    }
  }

  void received(Peer peer, Gathered answer) {
    unacknowledged.remove(peer);
    if (open.get(answer.wave()) instanceof Wave wave && wave.asked.remove(peer)) {
      wave.answers.put(peer, answer);
      wave.blocked |= answer.blocked();
    }
  }

  private Wave join(Position name, long noticeUsn, @Nullable Peer asker) {
    Wave wave = new Wave(name, noticeUsn, asker, self.now());
    waves.put(name, wave);
    open.put(name, wave);
    return wave;
  }

  /**
   * Nothing in this journal after {@code savedUsn} can have been acknowledged on this server's
   * word.
   */
  void advance(boolean twoSites, long savedUsn, SiteWord site, boolean leftOut) {
    this.twoSites = twoSites;
    this.leftOut = leftOut;
    if (log.durableUsn() != syncedUsn || log.lastUsn() == syncedUsn) {
      syncedUsn = log.durableUsn();
      syncedAt = self.now();
    }
    unacknowledged.keySet().removeIf(Peer::isClosed);
    direct.removeIf(wave -> advance(wave, savedUsn, site));
    if (own.isEmpty() && next.isEmpty() && open.isEmpty() && waves.isEmpty()) {
      return;
    }
    if (own.isEmpty() ? !next.isEmpty() : self.reached(lastBeganAt + ackMillis())) {
      begin();
    }
    open.values().removeIf(wave -> advance(wave, savedUsn, site));
    own.forEach(this::conclude);
    own.removeIf(wave -> wave.waiters.isEmpty());
    for (var oldest = waves.values().iterator();
        oldest.hasNext() && self.now() - oldest.next().beganAt > longestMillis(); ) {
      oldest.remove();
    }
  }

  private void begin() {
    List<WaveWaiter> waiters = List.copyOf(next);
    next.clear();
    lastBeganAt = self.now();
    if (twoSites || nextNoticeUsn > 0) {
      own.add(join(new Position(self.run(), ++count), nextNoticeUsn, null));
      own.getLast().waiters.addAll(waiters);
      nextNoticeUsn = 0;
    } else {
      Set<String> missed = sitesBut(Set.of(self.settings().site()));
      waiters.forEach(waiter -> waiter.caughtUp(missed));
      self.again();
    }
  }

  private long ackMillis() {
    return self.timing().question() / 3;
  }

  /** The slowest site that does not save alone needs almost three round trips to show a notice. */
  private long longestMillis() {
    return 3 * self.timing().silence();
  }

  private boolean hasLasted(Wave wave, long millis) {
    return self.reached(wave.beganAt + millis);
  }

  /** Returns whether this server's part is over. */
  private boolean advance(Wave wave, long savedUsn, SiteWord site) {
    Position name = wave.name;
    boolean isNew = !wave.spread;
    if (isNew) {
      wave.spread = true;
      if (self.isServing()) {
        nameOwnSite(wave, site);
      }
      for (Peer peer : peers.active()) {
        if (!wave.direct && peer.isInTree() && !peer.equals(wave.asker)) {
          ask(peer, wave);
        }
      }
      if (!twoSites && wave.asker == null) {
        // A small site by itself has no tree.
        peers.all().stream()
            .filter(peer -> peer.isLocal() && peer.isServing() && !peer.isInTree())
            .forEach(peer -> ask(peer, wave));
      }
    }
    boolean waitsForNotice = waitsForNotice(wave, site);
    // The wave goes on without a quiet neighbour, and may then miss sites.
    wave.answers
        .entrySet()
        .removeIf(entry ->
            holds(entry.getKey(), entry.getValue(), wave) || isBlocked(entry.getKey(), wave));
    wave.asked.removeIf(peer -> goesOnWithout(peer, wave));
    if (!twoSites && !wave.noticed.isEmpty() && hasLasted(wave, self.timing().reach())) {
      // The only site has shown the notice, and its leases show all that is saved.
      wave.asked.clear();
      wave.answers.clear();
    }
    if (wave.asker == null && wave.hasAll() && !wave.leftTree) {
      askMissedSites(wave);
    }
    boolean hangs = self.now() - syncedAt > self.timing().reach();
    wave.gathered = wave.hasAll() && (hangs || !(waitsForOwnSite(wave) || waitsForNotice));
    if (wave.gathered && wave.asker instanceof Peer asker) {
      asker.outbound().hurry();
      // A server whose disk hangs could deliver nothing.
      asker.send(
          hangs
              ? new Gathered(name, 0, List.of(), wave.blocked, List.of())
              : new Gathered(
                  name,
                  wave.relaysUnshown ? log.lastUsn() : savedUsn,
                  List.copyOf(wave.sites),
                  wave.blocked,
                  List.copyOf(wave.noticed)));
    }
    if (isNew && !wave.gathered && wave.asker instanceof Peer asker && acknowledges(asker)) {
      asker.send(new Gather(name, wave.noticeUsn));
    }
    return wave.gathered || hasLasted(wave, longestMillis());
  }

  /** The smaller part of a split site may lack what the larger has saved, and must not name it. */
  private void nameOwnSite(Wave wave, SiteWord site) {
    // Safety rule: owner-hears-sites.
    SessionWaiter naming =
        current -> {
          wave.awaitsSite = false;
          if (current) {
            wave.sites.add(self.settings().site());
          }
          self.again();
        };
    wave.awaitsSite = true;
    if (wave.asker == null) {
      // Its callers wait for their own site themselves.
      naming.finish(true);
    } else {
      site.speak(0, naming);
    }
  }

  private boolean waitsForNotice(Wave wave, SiteWord site) {
    if (wave.noticeUsn == 0 || !self.isServing()) {
      return false;
    }
    boolean enters = wave.asker == null || !wave.asker.isLocal();
    if (wave.heldUsn == 0 && log.ledger().vector().head(wave.name.run()) >= wave.noticeUsn) {
      wave.heldUsn = wave.asker == null ? wave.noticeUsn : log.lastUsn();
      log.hurryToWitnesses();
      wave.asked.forEach(peer -> peer.outbound().hurry());
      if (enters) {
        wave.awaitsNotice = true;
        site.speak(wave.heldUsn, shown -> noteNotice(wave, shown));
      }
    }
    // Safety rule: lift-or-step.
    if (wave.awaitsNotice && !wave.direct) {
      return true;
    }
    boolean waits =
        enters
            ? wave.heldUsn == 0 || wave.awaitsNotice
            : !leftOut && (wave.heldUsn == 0 || applier.appliedUsn() < wave.heldUsn);
    // One that comes directly has spent that time on the tree already. A mate's word only spares
    // its own racing writes an unknown outcome.
    boolean patient = enters && !wave.direct;
    return waits && !hasLasted(wave, patient ? self.timing().silence() : self.timing().reach());
  }

  private void noteNotice(Wave wave, boolean shown) {
    wave.awaitsNotice = false;
    if (shown) {
      wave.noticed.add(self.settings().site());
    }
    self.again();
  }

  /** Only the server at which the wave enters a site waits, and any mate's word will do. */
  private boolean waitsForOwnSite(Wave wave) {
    return wave.awaitsSite
        && wave.asker instanceof Peer asker
        && !asker.isLocal()
        && !wave.sites.contains(self.settings().site());
  }

  private boolean goesOnWithout(Peer peer, Wave wave) {
    return peer.isClosed()
        || peer.quietMillis() > self.timing().quiet()
        || (wave.leftTree && wave.sites.contains(peer.hello().site()))
        || isBlocked(peer, wave);
  }

  /**
   * One large change can fill a slow line for long, either way. No write is saved over it
   * meanwhile. A notice is worth a longer wait, since a write without it may yet be undone.
   */
  private boolean isBlocked(Peer peer, Wave wave) {
    boolean blocked =
        unacknowledged.get(peer) instanceof Long askedAt
            && self.reached(askedAt + ackMillis())
            && (wave.noticeUsn == 0
                || self.reached(
                    (wave.leftTree ? Math.min(askedAt, wave.beganAt) : askedAt)
                        + self.timing().silence()));
    wave.blocked |= blocked;
    return blocked;
  }

  /** A server that cannot answer at once sends the wave back, to say that it has come. */
  private static boolean acknowledges(Peer peer) {
    return !peer.isLocal();
  }

  private boolean holds(Peer peer, Gathered answer, Wave wave) {
    boolean held = peer.inbound().need(answer.lastUsn());
    if (held) {
      wave.sites.addAll(answer.sites());
      wave.noticed.addAll(answer.noticed());
      wave.relaysUnshown |= !applier.shows(peer.run(), answer.lastUsn());
    }
    return held;
  }

  /** For a wave that comes round again. */
  private static Gathered nothing(Position wave) {
    return new Gathered(wave, 0, List.of(), false, List.of());
  }

  private void ask(Peer peer, Wave wave) {
    if (!unacknowledged.containsKey(peer) || !goesOnWithout(peer, wave)) {
      wave.asked.add(peer);
    }

    if (acknowledges(peer)) {
      unacknowledged.putIfAbsent(peer, self.now());
    }
    peer.send(new Gather(wave.name, wave.noticeUsn));
  }

  /** A site can be in another tree, or beyond a full line. A dial serves the next wave. */
  private void askMissedSites(Wave wave) {
    wave.leftTree = true;
    for (String site : sitesBut(wave.sites)) {
      List<Peer> linked =
          peers.all().stream()
              .filter(peer -> peer.hello().site().equals(site) && peer.isServing())
              .toList();
      if (linked.isEmpty()) {
        log.ledger().roster().sample(site, 1, self.random()).forEach(peers::reach);
      }
      linked.forEach(peer -> ask(peer, wave));
    }
  }

  private Set<String> sitesBut(Set<String> heard) {
    Set<String> sites = new TreeSet<>(log.ledger().roster().layout().sites().keySet());
    sites.removeAll(heard);
    return sites;
  }

  private void conclude(Wave wave) {
    if (wave.gathered && wave.showUsn < 0) {
      wave.showUsn = log.lastUsn();
      log.hurryToWitnesses();
    }
    if (wave.gathered && wave.blocked && saveInEachOther(sitesBut(wave.sites))) {
      finish(wave, _ -> true, WaveWaiter::failed);
    } else if (wave.gathered && applier.appliedUsn() >= wave.showUsn) {
      if (wave.noticeUsn > 0) {
        wave.waiters.forEach(waiter -> waiter.noticed(sitesBut(wave.noticed)));
      }
      finish(wave, _ -> true, WaveWaiter::caughtUp);
    } else if (hasLasted(wave, self.timing().question())) {
      boolean due = hasLasted(wave, longestMillis());
      finish(wave, waiter -> due || !waiter.isPatient(), WaveWaiter::failed);
    }
  }

  /** If not, all that sites behind full lines have acknowledged is in those that were heard. */
  private boolean saveInEachOther(Set<String> sites) {
    Set<String> witnesses = new HashSet<>();
    sites.forEach(
        site -> witnesses.addAll(log.ledger().serverLists().remoteWitnessesOf(site, false)));
    return log.ledger().roster().active().stream()
        .anyMatch(server -> sites.contains(server.site()) && witnesses.contains(server.address()));
  }

  private void finish(
      Wave wave, Predicate<WaveWaiter> chosen, BiConsumer<WaveWaiter, Set<String>> answer) {
    for (WaveWaiter waiter : wave.waiters.stream().filter(chosen).toList()) {
      answer.accept(waiter, sitesBut(wave.sites));
      self.again();
    }
    wave.waiters.removeIf(chosen);
  }

  void abandon() {
    own.forEach(wave -> next.addAll(wave.waiters));
    own.clear();
    List<WaveWaiter> all = List.copyOf(next);
    next.clear();
    all.forEach(waiter -> waiter.failed(sitesBut(Set.of())));
  }
}
