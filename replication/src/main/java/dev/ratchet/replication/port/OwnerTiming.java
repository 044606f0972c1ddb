package dev.ratchet.replication.port;

/**
 * The timing of the owner of conditional writes, in milliseconds. Safety rests on one ordering,
 * that a lease ends before a successor's wait does.
 *
 * @param retry the pause after a wave that missed a site
 * @param probe how often a server that is not ready to own is asked again
 * @param renewal how often a lease is renewed, and how long a wish to claim lasts
 * @param fresh how long a probe's answer or a wave counts
 * @param redial how long a claim waits, as an owner that seems gone may be the last to be dialled
 *     after a heal
 * @param dial how long a first dial may take
 * @param lease how long an owner may write, from the start of a poll
 * @param hold how long a new owner waits for its rivals' leases
 * @param poll voters that take longer over one poll count as out of reach
 * @param search how long a request looks for an owner, and an owner stays ready for the next
 * @param answer how long a request that was passed to the owner waits for its outcome
 */
public record OwnerTiming(
    long retry,
    long probe,
    long renewal,
    long fresh,
    long redial,
    long dial,
    long lease,
    long hold,
    long poll,
    long search,
    long answer) {
  public static final OwnerTiming DEFAULT =
      new OwnerTiming(100, 250, 500, 1000, 1200, 1500, 2000, 2450, 3000, 10_000, 90_000);

  /** Throws {@link IllegalArgumentException} if an ordering does not hold. */
  public OwnerTiming {
    // Safety rule: one-owner.
    Orderings.ascend(
        "an owner's lease is renewed, and ends before its successor begins",
        0,
        renewal,
        lease,
        Timing.longestElsewhere(lease),
        hold);
    Orderings.ascend("an answer is renewed while it counts", 0, retry, probe, renewal, fresh);
    Orderings.ascend("a request outwaits a change of owners", dial, redial + poll + hold, search);
  }
}
