package dev.ratchet.replication.site;

import dev.ratchet.model.Format;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this server may answer without the lease of another.
 *
 * <p>A write is acknowledged only when half of the site shows it. So a reader may do without a
 * server while more than half of the site stands in for it: one of those names the write. With
 * fewer, it waits until the silent servers are apart, and then catches up with whoever it reaches.
 * Either accounts for a server that is apart, which then no longer counts as part of the site. A
 * restart ends a run in the same way, and a long pause here ends every excuse.
 */
final class Excuses {
  /** A server that is running takes its turns more often. */
  private static final long PAUSE_MILLIS = 100;

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final Marks marks;
  private final AwakeClock clock;
  private final Collection<Grantor> grantors;
  private @Nullable SiteCatchUp catchUp;
  private boolean hold;

  /** Whether writers counted this server as part of the site in the last round. */
  private boolean counted;

  /** The only server of a site may have been joined by another while it was frozen. */
  private boolean thawedAlone;

  /** The grantors are a live view. */
  Excuses(
      LocalRun self,
      Log log,
      Applier applier,
      Peers peers,
      Marks marks,
      Collection<Grantor> grantors) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    this.marks = marks;
    this.grantors = grantors;
    clock = peers.clock();
  }

  /** Takes in what has happened since the last turn, and excuses whom it may. */
  void review(long round, boolean hasWitness) {
    if (clock.gapMillis() > PAUSE_MILLIS) {
      paused(round);
    }
    if (!counted && peers.canBeLeanedOn()) {
      // Safety rule: stand-in-lease.
      grantors.forEach(grantor -> grantor.recounted(round));
    }
    counted = peers.canBeLeanedOn();
    boolean doubt = false;
    for (Grantor grantor : grantors) {
      doubt |= grantor.advance(round, hasWitness, hasWitness && self.takesChanges());
    }
    if (doubt || clock.hasThawed()) {
      grantors.forEach(grantor -> grantor.lease.revoke(round));
      catchUp = null;
      self.again();
    }
    if (lead() <= 0) {
      grantors.forEach(Grantor::recall);
    }
    for (Grantor grantor : grantors) {
      // Safety rule: stand-in-lease.
      if (grantor.isLate()
          && lead() - grantor.vote() - 1 > 0
          && grantors.stream().noneMatch(Grantor::knowsNoStandIns)) {
        grantor.excuse();
      }
    }
  }

  private void paused(long round) {
    grantors.forEach(grantor -> grantor.paused(round, clock.hasThawed()));
    thawedAlone |= clock.hasThawed() && grantors.isEmpty() && self.isServing();
  }

  /**
   * Accounts for the servers that are in doubt.
   *
   * @param commonRound every required lease was asked for in this round or later
   * @param joined whether the gate has its answers, which account for all that came before
   */
  void settle(long round, long commonRound, boolean joined, boolean hasWitness) {
    // Safety rule: account-for-the-absent.
    if (!joined
        || log.ledger().format() == Format.FIRST
        || (!hasQuorum() && hasCaughtUp(hasWitness))) {
      grantors.forEach(grantor -> grantor.accountFor(round + 1));
      thawedAlone = false;
    }
    hold = hasQuorum();
    if (hold) {
      catchUp = null;
      for (Grantor grantor : grantors) {
        grantor.accountFor(commonRound);
        grantor.welcome(commonRound);
      }
    }
  }

  private boolean hasQuorum() {
    boolean needed = false;
    for (Grantor grantor : grantors) {
      if (grantor.isInDoubt() && grantor.needsOwnWord()) {
        return false;
      }
      needed |= grantor.vote() < 0;
    }
    return !thawedAlone && (!needed || lead() > 0);
  }

  /** By how many those that stand in outnumber those that they stand in for. */
  private int lead() {
    int lead = self.isServing() && !peers.canBeLeanedOn() ? 0 : 1;
    int counted = 0;
    int mates = 0;
    for (Grantor grantor : grantors) {
      lead += grantor.vote();
      counted += Math.abs(grantor.vote());
      mates = Math.max(mates, grantor.matesCounted());
    }
    // One that only the others hear may be the half of the site that shows a write.
    return lead - Math.max(0, mates - counted);
  }

  private boolean hasCaughtUp(boolean hasWitness) {
    if (catchUp == null) {
      List<Grantor> doubted = grantors.stream().filter(Grantor::isInDoubt).toList();
      boolean behind =
          thawedAlone
              || doubted.stream()
                  .anyMatch(grantor ->
                      grantor.mayBeAhead() || marks.lacksWriteOf(grantor.address(), hasWitness));
      catchUp =
          new SiteCatchUp(
              self, log, applier, peers, doubted.stream().map(Grantor::address).toList(), behind);
    }
    return catchUp.advance();
  }

  /** Whether the leases that are required are enough. */
  boolean hold() {
    return hold;
  }

  /** Whether a catch-up has kept this server from answering for a while. */
  boolean isBehind() {
    return catchUp != null && catchUp.isBehind();
  }
}
