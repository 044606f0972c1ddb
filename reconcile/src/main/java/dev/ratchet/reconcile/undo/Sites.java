package dev.ratchet.reconcile.undo;

import dev.ratchet.reconcile.api.Undoing;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Whether every site has been in reach each time that an undo has asked. */
final class Sites {
  private final BooleanSupplier hearsAll;
  private final Consumer<Undoing.Line> listener;
  private volatile boolean wereHeard;

  Sites(boolean wereHeard, BooleanSupplier hearsAll, Consumer<Undoing.Line> listener) {
    this.wereHeard = wereHeard;
    this.hearsAll = hearsAll;
    this.listener = listener;
  }

  boolean wereHeard() {
    return wereHeard;
  }

  /** Waits for what the others have saved. For the thread of the run. */
  void hear() {
    if (wereHeard && !hearsAll.getAsBoolean()) {
      wereHeard = false;
      listener.accept(
          new Undoing.Line(
              Undoing.Kind.PROBLEM,
              "",
              "Another site went out of reach, and may have changed the same entries. Run this again when it is back."));
    }
  }
}
