package dev.ratchet.simulator.world;

/** The parts of a disk that can go bad. */
public enum Damage {
  STORE,
  /** One batch of the journal, but not the last, which would pass for a torn write. */
  JOURNAL,
  SUMMARY
}
