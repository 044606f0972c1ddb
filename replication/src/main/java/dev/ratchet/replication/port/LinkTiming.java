package dev.ratchet.replication.port;

/**
 * The timing of a replica's turns and of its links, in milliseconds. Progress rests on their order.
 *
 * @param firstRetry the pause after a dial that failed, which then doubles
 * @param review the period of decisions that no client waits for, and of an idle server's token
 *     read
 * @param longestTurn a longer gap between two turns is a pause, and counts against no peer
 * @param flap a link that closes again this soon is not dialled again at once
 * @param thaw after a pause of this length, the others may have gone on without this server
 * @param slowSync a disk is slow if one sync takes this long, and a mate's is quick
 * @param lastRetry what the pause between dials grows to
 * @param hearsay how long a server heeds news of its dismissal that it cannot store
 * @param drain a backlog that would outlast this goes ahead of clients' writes
 */
public record LinkTiming(
    long firstRetry,
    long review,
    long longestTurn,
    long flap,
    long thaw,
    long slowSync,
    long lastRetry,
    long hearsay,
    long drain) {
  public static final LinkTiming DEFAULT =
      new LinkTiming(20, 50, 60, 100, 300, 500, 1000, 20_000, 40_000);

  /** Throws {@link IllegalArgumentException} if an ordering does not hold. */
  public LinkTiming {
    Orderings.ascend("an idle server never seems paused", 0, review, longestTurn, thaw);
    Orderings.ascend("a link that flaps is dialled less often", 0, firstRetry, flap, lastRetry);
  }
}
