package dev.ratchet.replication.port;

/**
 * The timing of a start, in milliseconds. Each value only widens whom a gate asks, or adds a wait.
 *
 * @param lastDials how long a suspect that has its answers waits for dials that are under way
 * @param greeting how long a suspect waits for a peer that has a name, since its neighbours may
 *     replay their nonces too
 * @param search how often a gate that waits asks again, and tries a further server
 * @param follow how long it follows the voters, so that its first pool comes sooner
 * @param fresh how old its last poll may be. That stretches with the wait, or a slow host would
 *     never open
 * @param rehearsal time for a rehearsal to dial the farthest voter, and to pull from it
 * @param everyone how long it waits before it dials every server of the other sites
 */
public record GateTiming(
    long lastDials,
    long greeting,
    long search,
    long follow,
    long fresh,
    long rehearsal,
    long everyone) {
  public static final GateTiming DEFAULT = new GateTiming(100, 500, 1000, 1000, 2000, 3000, 10_000);

  /** Throws {@link IllegalArgumentException} if an ordering does not hold. */
  public GateTiming {
    Orderings.ascend("a poll is renewed while it is fresh", 0, lastDials, search, fresh, everyone);
  }
}
