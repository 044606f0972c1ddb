package dev.ratchet.simulator.explore;

/** What the nemesis can do. A loss replaces or removes a server's state. */
public enum Fault {
  CRASH(false),
  POWER_LOSS(false),
  POWER_LOSS_EVERYWHERE(false),
  PAUSE(false),
  HIDDEN_PAUSE(false),
  /** Several servers of a site are paused with some overlap, as for snapshots, while it is used. */
  SITE_PAUSES(false),
  SITE_POWER_LOSS(false),
  SITE_CUT(false),
  LINK_RESET(false),
  PARTITION(false),
  ONE_WAY_PARTITION(false),
  WITNESSES_CUT(false),
  RANDOM_CUTS(false),
  HEAL(false),
  CLOCK_ERROR(false),
  FULL_DISK(false),
  LIVE_TOKEN_CHANGE(false),
  JOIN(false),
  DISK_CLONE(false),
  MEMORY_CLONE(false),
  DISK_REVERT(true),
  FILE_RESTORE(true),
  SILENT_REVERT(true),
  FOREIGN_IMAGE(true),
  EMPTY_DISK(true),
  DAMAGE(true),
  MEMORY_REVERT(true),
  /** A memory revert after which the token and the randomness are those of the last such one. */
  MEMORY_REPLAY(true),
  DEATH(true);

  final boolean loss;

  Fault(boolean loss) {
    this.loss = loss;
  }
}
