package dev.ratchet.replication.port;

/**
 * The timing of ballots, pools and trims, in milliseconds. No promise depends on these values.
 *
 * @param absentKeeper how long a claim waits for a pool's keeper that is out of reach
 * @param retry how long a claim that is held up waits before it draws other pools
 * @param grace how long links may take to be made again, or to pull what is about to be trimmed
 * @param phase how long a ballot's second phase may take, and the pause between changes of voters
 * @param slowKeeper how long a claim waits for a keeper that is in reach
 */
public record VoterTiming(long absentKeeper, long retry, long grace, long phase, long slowKeeper) {
  public static final VoterTiming DEFAULT = new VoterTiming(500, 1000, 2000, 5000, 10_000);

  /** Throws {@link IllegalArgumentException} if an ordering does not hold. */
  public VoterTiming {
    Orderings.ascend(
        "a voter in reach is waited for longer than an absent one",
        0,
        absentKeeper,
        retry,
        grace,
        phase,
        slowKeeper);
  }

  /** How long a patient poll leaves it to the tree to carry the question's changes. */
  public long treeOutward() {
    return phase / 10;
  }

  /** The same until the reply's are back. The rest of the phase is left for pulling them. */
  public long treeRoundTrip() {
    return phase - treeOutward();
  }
}
