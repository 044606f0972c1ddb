package dev.ratchet.replication.port;

/**
 * The timing of a site's members, its leases and its copy in another site, in milliseconds. Safety
 * rests on one ordering, that a lease ends before its hold does. Every other value only starts a
 * wait, a question or a refusal, except that {@code silence} lets a write be saved alone, which its
 * answer then says.
 *
 * @param pulse the longest that a link stays silent
 * @param reach a peer that has been silent this long is out of reach
 * @param lease how long a holder may use a grant, from when it asked
 * @param shortLease the least that a holder asks of the panel
 * @param referral the most that it may use a grant that refers to the panel
 * @param hold how long a grantor honours a grant, from when it gave it
 * @param renewal how often a holder asks while clients read
 * @param linger how long it goes on asking after the last request
 * @param late how far a server may lag behind a quorum before its leases stop being extended
 * @param probation how long it must then keep up
 * @param request how long a request waits for its leases before it gets busy
 * @param answer how long an answer waits for the site to show what it depends on
 * @param rescue how long a member must be silent to be dropped, if the others are no quorum
 * @param drop the same if they are one
 * @param ballot how long a proposed list may go without settling before it is tried afresh
 * @param cloneAge the age from which a clone is a member like any other server
 * @param stuck a receiver that takes, fetches and applies nothing for this long makes no progress
 * @param question how long a question to other sites may take before its asker gets busy
 * @param silence how long a site must be without progress in another before it is alone
 * @param write how long a write may take before its outcome is unknown
 * @param queued the same while it queues for the WAN, and how long it may wait unwritten
 */
public record Timing(
    long pulse,
    long reach,
    long lease,
    long shortLease,
    long referral,
    long hold,
    long renewal,
    long linger,
    long late,
    long probation,
    long request,
    long answer,
    long rescue,
    long drop,
    long ballot,
    long cloneAge,
    long stuck,
    long question,
    long silence,
    long write,
    long queued,
    Patience patience,
    VoterTiming voters,
    OwnerTiming owner,
    GateTiming gate,
    WanTiming wan,
    LinkTiming links) {

  /** How much faster or slower than true time an uptime may run. Linux slews it by no more. */
  public static final int SLEW_PERCENT = 10;

  public static final Timing DEFAULT =
      new Timing(
          250,
          1500,
          100,
          12,
          160,
          125,
          50,
          500,
          60,
          500,
          2000,
          10_000,
          400,
          3000,
          3000,
          86_400_000,
          2000,
          3000,
          5000,
          10_000,
          60_000,
          Patience.DEFAULT,
          VoterTiming.DEFAULT,
          OwnerTiming.DEFAULT,
          GateTiming.DEFAULT,
          WanTiming.DEFAULT,
          LinkTiming.DEFAULT);

  /** Throws {@link IllegalArgumentException} if an ordering does not hold. */
  public Timing {
    // Safety rule: hold-outlasts-lease.
    Orderings.ascend(
        "a lease is renewed before it ends, and ends before its hold",
        0,
        renewal,
        lease,
        longestElsewhere(lease),
        hold);
    Orderings.ascend(
        "a short lease can be renewed, and a referral is the longest",
        2,
        shortLease,
        lease,
        referral);
    long longestHold = longestHold(hold, referral);
    Orderings.ascend(
        "a late server is found within a lease, and stays out for longer",
        0,
        late,
        lease,
        probation);
    Orderings.ascend("a member that pulses is never dropped", 0, pulse, rescue, reach, drop);
    Orderings.ascend("a request outwaits a rescue", rescue + longestHold, request, answer);
    Orderings.ascend("a ballot outlasts the leases that it waits out", longestHold, ballot);
    Orderings.ascend("leases outlast a pause between requests", renewal, linger);
    Orderings.ascend(
        "a write outwaits the pause with which a cut begins",
        reach,
        silence,
        stuck + silence,
        write,
        queued);
    Orderings.ascend(
        "the owner gives up on a write before its sender does", queued, owner.answer());
    Orderings.ascend("a question outwaits a server that has gone quiet", 2 * pulse, question);
    Orderings.ascend(
        "a peer is out of reach before its link is closed",
        patience.parent(),
        reach,
        patience.deadLink());
    Orderings.ascend("a server's own pause makes no member silent", links.longestTurn(), rescue);
    Orderings.ascend(
        "a slow disk says so before it is replaced as a witness",
        links.slowSync(),
        patience.witness());
    Orderings.ascend("a site dials again before it is alone", links.lastRetry(), silence);
    Orderings.ascend(
        "a dismissed server is told again before it forgets",
        links.lastRetry() + patience.greeting(),
        links.hearsay());
    Orderings.ascend("a backlog drains before the writes behind it give up", links.drain(), queued);
  }

  /** What the fastest uptime can count while the slowest counts a period. Both round down. */
  public static long longestElsewhere(long millis) {
    return Math.ceilDiv((millis + 1) * (100 + SLEW_PERCENT), 100 - SLEW_PERCENT);
  }

  /** How long a grantor honours a grant of that length. Its holder may overlook a millisecond. */
  public static long holdFor(long leaseMillis) {
    // Safety rule: hold-outlasts-lease.
    return longestElsewhere(leaseMillis) + 1;
  }

  /** No grant of any kind is in use after this long. */
  public long longestHold() {
    return longestHold(hold, referral);
  }

  private static long longestHold(long hold, long referral) {
    return Math.max(hold, holdFor(referral));
  }

  /** Nearly two missed pulses. A word from a peer that has been silent this long has lapsed. */
  public long quiet() {
    return 2 * pulse - pulse / 5;
  }
}
