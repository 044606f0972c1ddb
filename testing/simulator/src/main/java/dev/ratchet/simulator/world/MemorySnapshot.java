package dev.ratchet.simulator.world;

import dev.ratchet.replication.port.Intake;
import dev.ratchet.replication.port.Outflow;
import dev.ratchet.replication.port.Settings;
import java.util.List;

/**
 * A running process with its disk, stopped inside a call. The core is deterministic, so replaying
 * its inputs rebuilds all of its memory, random generators and call stack included.
 */
public final class MemorySnapshot {
  final Settings settings;
  final DiskImage bootImage;
  final List<Step> steps;

  /** The snapshot falls right after this many reads of token or entropy in the last step. */
  final int reads;

  /** One burst of inputs and the flush after it, with all that the host would answer meanwhile. */
  record Step(
      long uptimeMillis,
      long slewedMillis,
      long timeMillis,
      long token,
      Room room,
      long entropy,
      Intake layers,
      Intake seed,
      Outflow outflow,
      List<Input> inputs) {}

  MemorySnapshot(Settings settings, DiskImage bootImage, List<Step> steps, int reads) {
    this.settings = settings;
    this.bootImage = bootImage;
    this.steps = steps;
    this.reads = reads;
  }
}
