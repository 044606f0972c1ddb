package dev.ratchet.replication.port;

/**
 * How long a server waits for a peer before it turns to another, in milliseconds. No promise
 * depends on these values.
 *
 * @param parentPulse the longest that a parent in the tree stays silent, since writes wait on it
 * @param parent a parent that has been silent this long is left
 * @param relist the pause between two lists of witnesses, or of wards
 * @param relink how long a write waits for a witness's link to be made again
 * @param members how long a new witness list waits for its site before the voters are asked too
 * @param dial how long a first dial holds up a choice between servers
 * @param voters how long a ballot lets the voters be dialled before it counts them as out of reach
 * @param gate how long a start waits for answers that it could do without
 * @param witness a witness that has owed a confirmation this long is replaced
 * @param deadLink a link that has been silent this long is closed
 * @param greeting the same for one whose hello has not come
 * @param idleLink the same for one that has had no purpose
 * @param warmUp for how long a new run may be a little slow, while its code is compiled
 * @param laggard how long a witness that was replaced for lagging is not chosen again
 */
public record Patience(
    long parentPulse,
    long parent,
    long relist,
    long relink,
    long members,
    long dial,
    long voters,
    long gate,
    long witness,
    long deadLink,
    long greeting,
    long idleLink,
    long warmUp,
    long laggard) {
  public static final Patience DEFAULT =
      new Patience(
          30, 100, 200, 250, 300, 700, 1000, 2000, 3000, 6000, 8000, 10_000, 15_000, 30_000);

  /** Throws {@link IllegalArgumentException} if an ordering does not hold. */
  public Patience {
    Orderings.ascend(
        "a parent is left only after several missed pulses", 0, 2 * parentPulse, parent);
    Orderings.ascend(
        "whoever waits for an answer outwaits the dial", 0, dial, voters, gate, greeting);
    Orderings.ascend(
        "a witness is replaced before its link is given up",
        dial,
        witness,
        deadLink,
        idleLink,
        laggard);
  }
}
