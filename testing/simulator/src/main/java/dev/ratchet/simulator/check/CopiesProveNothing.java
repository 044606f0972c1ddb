package dev.ratchet.simulator.check;

import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Violation;
import java.util.List;

/** Servers that run on copies or on empty disks, and reach no other kind, stay closed. */
public final class CopiesProveNothing {
  public static final String NAME = "CopiesProveNothing";

  private CopiesProveNothing() {}

  public static void requireClosed(List<Machine> copies) {
    for (Machine machine : copies) {
      if (machine.serving()) {
        throw new Violation(NAME, machine + " opened on the word of " + copies);
      }
    }
  }
}
