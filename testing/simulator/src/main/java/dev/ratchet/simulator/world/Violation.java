package dev.ratchet.simulator.world;

import org.jspecify.annotations.Nullable;

/** A checker's verdict that a promise is broken. It ends the simulation. */
public final class Violation extends RuntimeException {
  /** The checker for exceptions out of the core, and for its misuse of a port. */
  public static final String CORE_STAYS_SOUND = "CoreStaysSound";

  private static final long serialVersionUID = 1L;

  private final String checker;

  public Violation(String checker, String evidence) {
    this(checker, evidence, null);
  }

  Violation(String checker, String evidence, @Nullable Throwable cause) {
    super(checker + ": " + evidence, cause);
    this.checker = checker;
  }

  public String checker() {
    return checker;
  }

  static void unless(boolean portContractHolds, String contract) {
    if (!portContractHolds) {
      throw new Violation(CORE_STAYS_SOUND, "a port's contract is broken: " + contract);
    }
  }
}
