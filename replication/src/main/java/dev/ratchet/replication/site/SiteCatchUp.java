package dev.ratchet.replication.site;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Poll;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The catch-up of a server for which too few of its site can vouch. What the site saved is on the
 * disks of the servers that saved it, and in another site. So it pulls from all of those that it
 * reaches, and from the voters, and shows that before it answers.
 */
final class SiteCatchUp {
  /** For a server with no sign of being behind, whose reads must not wait for a backlog. */
  private static final long SHORT_MILLIS = 500;

  /** Long enough to replace both witnesses, without which nothing new is shown. */
  private static final long LONG_MILLIS = 8000;

  private static final long NOT_YET = Long.MAX_VALUE;

  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final AwakeClock clock;
  private final Poll poll;
  private final Set<String> sources;
  private final boolean behind;
  private final long beganAt;
  private long showUsn = NOT_YET;

  /** With {@code behind}, there is a sign that the site has gone on without this server. */
  SiteCatchUp(
      LocalRun self, Log log, Applier applier, Peers peers, List<String> mates, boolean behind) {
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    this.behind = behind;
    clock = peers.clock();
    poll = new Poll(peers, 0, Proof.DURABLE);
    beganAt = clock.awake();
    sources = new LinkedHashSet<>(mates);
    sources.addAll(log.ledger().electorate().voters());
    sources.addAll(log.ledger().serverLists().remoteWitnessesOf(self.settings().site(), false));
    sources.remove(self.address());
  }

  /** Returns whether it is over, for better or worse. */
  boolean advance() {
    if (showUsn == NOT_YET) {
      Set<String> answered = poll.ask(sources).keySet();
      if (sources.stream().allMatch(source -> answered.contains(source) || !mayAnswer(source))) {
        showUsn = log.lastUsn();
        log.hurryToWitnesses();
      }
    }
    return applier.appliedUsn() >= showUsn || givesUp();
  }

  private boolean mayAnswer(String source) {
    Peer peer = peers.find(source);
    if (peer == null) {
      return peers.isUndecided(source);
    }
    return !peer.isEmpty() && (peer.quietMillis() < Grantor.SPLIT_MILLIS || (behind && !isLong()));
  }

  /** It may be the last server that clients reach. One that is only slow or full stays busy. */
  private boolean givesUp() {
    if (!behind) {
      return clock.reached(beganAt + SHORT_MILLIS);
    }
    boolean alone = showUsn != NOT_YET && isLong() && !peers.heardWithin(2 * SHORT_MILLIS);
    return (alone && applier.confirmedUsn() <= applier.appliedUsn())
        || (peers.canBeLeanedOn()
            && peers.backlog() == 0
            && applier.confirmedUsn() <= applier.appliedUsn()
            && clock.reached(beganAt + LONG_MILLIS));
  }

  /** Whether it has waited a while for writes that the site may have acknowledged. */
  boolean isBehind() {
    return behind && isLong();
  }

  private boolean isLong() {
    return clock.awake() - beganAt > SHORT_MILLIS;
  }
}
