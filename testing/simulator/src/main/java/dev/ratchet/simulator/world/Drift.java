package dev.ratchet.simulator.world;

/** What a clock has gained on true time by running at another rate. Times are in microseconds. */
record Drift(long gainedBefore, long since, int percent) {
  static final Drift NONE = new Drift(0, 0, 0);

  long gained(long now) {
    return gainedBefore + (now - since) * percent / 100;
  }

  Drift from(long now, int newPercent) {
    return new Drift(gained(now), now, newPercent);
  }
}
