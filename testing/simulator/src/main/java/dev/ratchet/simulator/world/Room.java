package dev.ratchet.simulator.world;

/** How full a machine's disk is. */
public enum Room {
  PLENTY,
  /** The replica is told that there is no room, but writes still succeed. */
  NEARLY_FULL,
  /** It filled without warning: writes and syncs fail. */
  FULL
}
