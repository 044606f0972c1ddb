package dev.ratchet.replication.link;

/** The switches of a race between rules for a server that lags. */
public final class Race {
  public static final boolean KEEPS_LEASE = Boolean.getBoolean("lease");
  public static final boolean READY = Boolean.getBoolean("ready");
  public static final boolean KEEPS_END = Boolean.getBoolean("end");
  public static final boolean QUICK = Boolean.getBoolean("quick");
  public static final boolean YIELDS = Boolean.getBoolean("yields");
  public static final boolean WHILE_LOSING = Boolean.getBoolean("losing");
  public static final boolean WHEN_SEEN = Boolean.getBoolean("seen");
  public static final boolean FIT_STANDBY = Boolean.getBoolean("standby");
  public static final boolean WHEN_MOST = Boolean.getBoolean("most");

  private Race() {}
}
