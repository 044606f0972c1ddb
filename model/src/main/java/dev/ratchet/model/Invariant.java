package dev.ratchet.model;

/** Checks that stay on in production: a broken one stops the run before it can do harm. */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalStateException("broken invariant: " + rule);
    }
  }
}
