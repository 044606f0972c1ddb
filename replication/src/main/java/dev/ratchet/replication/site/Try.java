package dev.ratchet.replication.site;

/** Switches for a race between designs. */
final class Try {
  static final int PANEL = Integer.getInteger("try.panel", 3);
  static final int GATHERERS = Integer.getInteger("try.gatherers", 2);
  static final boolean ALL_PAIRS = Boolean.getBoolean("try.allPairs");
  static final boolean RIDE = Boolean.getBoolean("try.ride");
  static final int LEAST = Integer.getInteger("try.least", 4);
  static final int LAPSE_BAR = Integer.getInteger("try.bar", 0);
  static final int LAG = Integer.getInteger("try.lag", 0);
  static final int PAUSE = Integer.getInteger("try.pause", 0);

  static final int BEHIND = Integer.getInteger("try.behind", 6);

  private Try() {}
}
