package dev.ratchet.reference.model;

/** {@link #MAYBE} is for what the manual leaves open. Servers must still agree on it. */
public enum Truth {
  NO,
  MAYBE,
  YES;

  static Truth of(boolean sure) {
    return sure ? YES : NO;
  }

  Truth and(Truth other) {
    return compareTo(other) < 0 ? this : other;
  }

  Truth or(Truth other) {
    return compareTo(other) > 0 ? this : other;
  }

  Truth not() {
    return this == MAYBE ? MAYBE : of(this == NO);
  }

  /** For a request whose answer depends on it. */
  boolean holds() {
    if (this == MAYBE) {
      throw new Undecided();
    }
    return this == YES;
  }
}
