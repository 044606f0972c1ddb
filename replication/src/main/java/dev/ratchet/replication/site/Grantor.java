package dev.ratchet.replication.site;

import dev.ratchet.model.Format;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import org.jspecify.annotations.Nullable;

/**
 * Another server of the site as a reader sees it: whether its lease is required, and whether it may
 * have acknowledged writes that no lease of its own will name. {@link Excuses} has the rule.
 */
final class Grantor {
  /** A silence of this length is a split, not a hitch. */
  static final long SPLIT_MILLIS = 400;

  /** A split of this length may leave a backlog, for which reads do not wait at the heal. */
  private static final long LONG_SPLIT_MILLIS = 1000;

  private static final long NONE = Long.MAX_VALUE;

  private enum Standing {
    REQUIRED,
    /** Excused while most of the site stands in for it. */
    SILENT,
    /** Dead, at its gate, or beyond a split. */
    APART
  }

  final Lease lease;
  private final String address;
  private final Peers peers;
  private final HeadCounts counts;
  private Standing standing;
  private @Nullable Peer link;
  private @Nullable RunId run;

  /** Whether that run has been seen to serve. Until then it acknowledges nothing. */
  private boolean hasServed;

  /** Whether writers counted it as part of the site in the last round. */
  private boolean counted;

  private boolean longSplit;
  private boolean wasAlone;

  /** It has restarted or gone apart in this round, and what it had saved is not accounted for. */
  private long doubtRound = NONE;

  /** It came back in this round, and knows nothing of what the site saved without it. */
  private long returnRound;

  /** This server thawed or began to count in this round, and has had no grant from it since. */
  private long thawRound = NONE;

  /** The same for a pause of any length. */
  private long pauseRound = NONE;

  /** It has answered across a long split in this round, with writes that are not shown here. */
  private long healRound = NONE;

  /** The others lacked those writes too, so they cannot stand in while the backlog comes in. */
  private boolean healing;

  /** From this round on, questions ask the others to stand in for it. */
  private long listedRound = NONE;

  private boolean wasExcused;

  /** A {@code newcomer} has saved nothing yet. */
  Grantor(String address, Peers peers, HeadCounts counts, Lease lease, boolean newcomer) {
    this.counts = counts;
    this.address = address;
    this.peers = peers;
    this.lease = lease;
    standing = newcomer ? Standing.APART : Standing.REQUIRED;
  }

  /** Follows its link and its answers. Returns whether a new doubt has come of that. */
  boolean advance(long round, boolean hasWitness, boolean canShow) {
    boolean doubted = followLink(round);
    if (lease.takeUp(hasWitness)) {
      granted(round);
    } else if (lease.dropIfStuck(canShow) && link != null && link.isInReach()) {
      require(round);
    } else if (lease.hasOffer() && standing == Standing.APART && !longSplit) {
      require(round);
    }
    if (standing != Standing.APART && isOutOfTouch()) {
      standing = Standing.APART;
      doubted = true;
    } else if (standing == Standing.APART
        && doubtRound == NONE
        && lease.isSilentFor(LONG_SPLIT_MILLIS)) {
      // A server that is alone has saved nothing that the others lack, so it alone catches up.
      wasAlone |= !peers.heardWithin(LONG_SPLIT_MILLIS);
      longSplit = !wasAlone;
    }
    doubtRound = doubted ? round : doubtRound;
    boolean answered = standing == Standing.APART && lease.hasOffer();
    healRound = answered ? Math.min(healRound, round) : NONE;
    healing &= answered;
    return doubted;
  }

  /** Returns whether it may have had an earlier run, whose writes the new one does not name. */
  private boolean followLink(long round) {
    // Safety rule: account-for-the-absent.
    Peer now = peers.find(address);
    boolean restarted = false;
    boolean wasActive = isActive() && now != null && now.equals(link);
    if (now == null ? link != null : !now.equals(link)) {
      link = now;
      lease.moveTo(now);
      if (now != null && !now.run().equals(run)) {
        restarted = run != null || standing != Standing.APART;
        run = now.run();
        hasServed = false;
        returnRound = round;
      }
    }
    if (link != null) {
      returnRound = !counted && SiteMates.serves(link) ? round : returnRound;
      counted = SiteMates.serves(link);
      hasServed |= link.isPastGate();
      longSplit &= hasServed;
    }
    if (isActive() && !wasActive && standing == Standing.APART && !longSplit) {
      require(round);
    }
    return restarted;
  }

  private void granted(long round) {
    if (doubtRound == NONE) {
      thawRound = lease.grantedRound() >= thawRound ? NONE : thawRound;
      pauseRound = lease.grantedRound() >= pauseRound ? NONE : pauseRound;
    }
    if (standing == Standing.APART || lease.wasPrompt()) {
      require(round);
    }
  }

  private boolean isOutOfTouch() {
    if (link == null) {
      return peers.hasFailed(address)
          || (lease.isSilentFor(SPLIT_MILLIS) && !peers.isUndecided(address));
    }
    return !isActive() || lease.isSilentFor(SPLIT_MILLIS);
  }

  private void require(long round) {
    returnRound = standing == Standing.APART ? round : returnRound;
    standing = Standing.REQUIRED;
    longSplit = false;
    wasAlone = false;
  }

  /** This server was paused, and cannot know what the other has done meanwhile. */
  void paused(long round, boolean thawed) {
    // Safety rule: pause-ends-excuses.
    if (thawed) {
      require(round);
      thawRound = round;
      lease.listenAfresh();
    }
    pauseRound = standing == Standing.APART ? pauseRound : round;
  }

  /** The half of the site that showed its writes until now was counted without this server. */
  void recounted(long round) {
    if (standing != Standing.APART) {
      require(round);
      thawRound = round;
    }
  }

  /** Whether the others could stand in for it now. */
  boolean isLate() {
    return standing == Standing.REQUIRED
        && !needsOwnWord()
        && lease.isSilentFor(link == null ? 0 : Lease.PATIENCE_MILLIS);
  }

  void excuse() {
    standing = Standing.SILENT;
  }

  /** Too few are left to stand in for it. */
  void recall() {
    standing = standing == Standing.SILENT ? Standing.REQUIRED : standing;
  }

  /** This server shows all that the other had acknowledged before that round. */
  void accountFor(long round) {
    if (doubtRound < round) {
      doubtRound = NONE;
      thawRound = NONE;
      pauseRound = NONE;
      lease.forgiveDebt();
    }
  }

  /** The site's leases of that round, among which it had no say, all hold. */
  void welcome(long round) {
    returnRound = returnRound < round ? NONE : returnRound;
    healing |= healRound < round;
  }

  /** 1 if it can stand in for the others, -1 if it needs them to, and otherwise 0. */
  int vote() {
    if (isInDoubt() || standing == Standing.SILENT) {
      return -1;
    }
    return standing == Standing.REQUIRED && returnRound == NONE && canStandIn() ? 1 : 0;
  }

  private boolean canStandIn() {
    return SiteMates.serves(link) && !lease.isWaived();
  }

  /** How many mates this server has by its count, if it can stand in. */
  int matesCounted() {
    return vote() > 0 ? counts.matesBy(link) : 0;
  }

  boolean isInDoubt() {
    return doubtRound != NONE;
  }

  /** Those who would stand in may have been frozen with this server, or been too few to count. */
  boolean needsOwnWord() {
    return thawRound != NONE;
  }

  /** Whether there is a sign that it has gone on without this server. */
  boolean mayBeAhead() {
    return pauseRound != NONE || lease.isOwing();
  }

  /** Whether the leases are to be renewed even if no client reads. */
  boolean isUnsettled() {
    return isInDoubt()
        || standing == Standing.SILENT
        || (standing == Standing.REQUIRED && (returnRound != NONE || needsOwnWord()));
  }

  boolean isExcused() {
    return standing != Standing.REQUIRED;
  }

  /**
   * Whether its own lease is required, and will name what that run has acknowledged. While it is in
   * doubt, a write of that run also stands for those of its earlier runs, which it does not name.
   */
  boolean speaksFor(RunId writer) {
    return !isExcused() && !isInDoubt() && isActive() && writer.equals(run);
  }

  /**
   * Whether it would require a write of its earlier run, had it not forgotten that run's writes.
   */
  boolean wouldRequire(Marks marks) {
    return link != null
        && isActive()
        && !isExcused()
        && !lease.isWaived()
        && marks.hidesEarlierWriteOf(link);
  }

  /** Whether it can be asked for a lease. */
  boolean isActive() {
    return link != null && hasServed && SiteMates.takesPart(link);
  }

  /** At format 2 a server neither stands in nor waits for those that do. */
  boolean knowsNoStandIns() {
    return link != null && isActive() && link.format() <= Format.SECOND;
  }

  /** Whether the others are to stand in for it. */
  boolean isUnheard() {
    return isExcused() && !healing;
  }

  /** Returns whether it has become, or ceased to be, excused or unheard. */
  boolean listIfUnheard(long round) {
    boolean changed = isUnheard() == (listedRound == NONE) || isExcused() != wasExcused;
    listedRound = isUnheard() ? Math.min(listedRound, round) : NONE;
    wasExcused = isExcused();
    return changed;
  }

  /** Whether its own lease is not needed, given those from that round on. */
  boolean isReplacedFrom(long commonRound) {
    // Safety rule: stand-in-lease.
    return healing || (isExcused() && commonRound >= listedRound);
  }

  String address() {
    return address;
  }
}
