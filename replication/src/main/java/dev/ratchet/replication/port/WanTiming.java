package dev.ratchet.replication.port;

/**
 * The timing of a site's ways to another, in milliseconds. No promise depends on these values.
 *
 * @param gateDetour the least wait before a detour at a gate, which cannot open without a link
 * @param review how often deputies are reviewed, and the first pause between dials for a detour
 * @param detour the least wait before a detour is taken or left; a random part is as long again.
 *     After a heal the tree's own link comes first, and otherwise one server goes first and so
 *     stops the others
 * @param vote time for the tree to bring a new list of remote witnesses to the voters
 * @param longestDial what the pause between dials grows to, as a true cut goes on
 * @param absent how long a remote witness may be unused, or a site of deputies silent, before it
 *     leaves its list
 */
public record WanTiming(
    long gateDetour, long review, long detour, long vote, long longestDial, long absent) {
  public static final WanTiming DEFAULT = new WanTiming(150, 500, 1500, 3000, 5000, 10_000);

  /** Throws {@link IllegalArgumentException} if an ordering does not hold. */
  public WanTiming {
    Orderings.ascend(
        "a link that comes and goes is worth no record",
        0,
        gateDetour,
        review,
        detour,
        longestDial,
        absent);
    Orderings.ascend("a list counts before it is given up", 0, vote, absent);
  }
}
