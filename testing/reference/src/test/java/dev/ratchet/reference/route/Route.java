package dev.ratchet.reference.route;

import dev.ratchet.reference.draw.Dice;

/** A client that lives as long as one play, and visits its servers now and then. */
public interface Route {
  /** Throws a {@code Mismatch} for a wrong answer. */
  void check(Sight sight, Dice dice) throws Exception;

  default void close() {}
}
