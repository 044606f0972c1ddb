package dev.ratchet.replication.port;

/** The switches of a race between designs. See journal/what-a-round-waits-for.md. */
public final class X {
  public static final int ROUNDS = Integer.getInteger("x.rounds", 2);
  public static final int LAG = Integer.getInteger("x.lag", -1);
  public static final int PAUSE = Integer.getInteger("x.pause", -1);
  public static final int TRIPS = Integer.getInteger("x.trips", 4);
  public static final boolean BOTH = Boolean.getBoolean("x.both");
  public static final boolean EARLY = Boolean.getBoolean("x.early");

  public static final int DOWN = Integer.getInteger("x.down", 1);
  public static final boolean CLOCKED = Boolean.getBoolean("x.clocked");

  private X() {}
}
