package dev.ratchet.replication.offsite;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.SiteLists;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.wire.Message.Standing;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides whether this site is alone. A server is silent after five seconds in which no other site
 * has made progress with its changes. It is alone once every serving mate that it hears says the
 * same, so no one server's timer gives up the second site.
 */
final class Isolation {
  private final LocalRun self;
  private final SiteLists lists;
  private final Timing timing;
  private final long silence;

  private final Peers peers;
  private final AwakeClock clock;
  private final SiteNews news;
  private long silentSince;
  private long slewedBefore;
  private boolean progressing;
  private boolean hadProgress;
  private boolean silent;
  private boolean seemsAlone;
  private boolean alone;

  /** The last time at which this server heard too few of its site to know what that did. */
  private long apartAt;

  Isolation(LocalRun self, SiteLists lists, Peers peers, SiteNews news) {
    this.self = self;
    this.lists = lists;
    timing = self.timing();
    silence = timing.silence();
    this.peers = peers;
    this.news = news;
    clock = peers.clock();
  }

  /** This server does not listen yet, or there is no other site to listen for. */
  void rest() {
    beginSilence();
    progressing = false;
    hadProgress = false;
    silent = false;
    seemsAlone = false;
    alone = false;
  }

  private void beginSilence() {
    silentSince = clock.awake();
    slewedBefore = self.clock().slewedMillis();
  }

  void advance(boolean progress) {
    // Safety rule: alone-by-silence.
    // Progress may have gone on until just before the turn that finds it gone.
    if (progress || progressing) {
      beginSilence();
      hadProgress = true;
    }
    progressing = progress;

    long gained = Math.max(0, self.clock().slewedMillis() - slewedBefore);
    silent =
        clock.reached(silentSince + silence + gained)
            || (goesByMates() && news.anyMateIs(Standing.SILENT));
    seemsAlone = silent && peers.all().stream().noneMatch(this::objects);
    // Apart from its site a server saves nothing, and its silence says nothing of the other sites.
    boolean apart = !progress && !hearsItsSite();
    apartAt = apart ? clock.awake() : apartAt;
    alone = seemsAlone && (apart || clock.reached(apartAt + silence) || allMatesAgree());
  }

  /**
   * A run that starts during a cut takes a mate's word for the time before it. The last run on this
   * disk may have made progress that the mate never heard of, unless it was saving alone.
   */
  private boolean goesByMates() {
    return !hadProgress
        && (self.identity().savedAlone()
            || self.settings().refusesWhenCutOff()
            || clock.reached(silence));
  }

  private boolean hearsItsSite() {
    String site = self.settings().site();
    Set<String> heard = new HashSet<>(Set.of(self.address()));
    peers.all().stream().filter(this::isHeard).forEach(peer -> heard.add(peer.address()));
    return lists.of(site).hasQuorum(heard) || lists.isGroup(site, heard);
  }

  /** Those at their gates too. */
  private boolean allMatesAgree() {
    return peers.all().stream()
        .filter(peer -> peer.isLocal() && isHeard(peer))
        .allMatch(peer -> news.standingOf(peer) == Standing.SILENT);
  }

  private boolean isHeard(Peer peer) {
    return !peer.isEmpty() && peer.quietMillis() < timing.reach();
  }

  /** A mate that has only just linked cannot begin a silence, and does not end one. */
  private boolean objects(Peer peer) {
    Standing standing = news.standingOf(peer);
    return peer.isLocal()
        && peer.saidServing()
        && isHeard(peer)
        && (standing == null ? !seemsAlone : standing != Standing.SILENT);
  }

  boolean isSilent() {
    return silent;
  }

  /** It may have yet to hear this from mates that it has only just met again. */
  boolean seemsAlone() {
    return seemsAlone;
  }

  boolean isAlone() {
    return alone;
  }
}
