package dev.ratchet.simulator.world;

import dev.ratchet.replication.join.Testimony;
import dev.ratchet.replication.port.Layers;
import dev.ratchet.replication.record.LayerRef;
import dev.ratchet.replication.wire.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An event for a process. Inputs never change, so that a memory snapshot can replay them. */
sealed interface Input {
  record Opened(long link, Wires.End end, long nonce) implements Input {}

  record Received(long link, Message message) implements Input {}

  /** A message that takes a while to cross has begun to arrive. */
  record Arriving(long link) implements Input {}

  record Closed(long link) implements Input {}

  record Synced(long ticket, int batches) implements Input {}

  record Applied(long usn) implements Input {}

  record LayersSealed(long ticket, Layers.@Nullable Sealed sealed) implements Input {}

  record LayersFetched(long ticket, List<LayerRef> files, Layers.@Nullable Failure failure)
      implements Input {}

  record LayersArrived(long ticket) implements Input {}

  record StoreFlushed() implements Input {}

  record SeedFetched(DiskImage checkpoint) implements Input {}

  record SeedFailed(String cause) implements Input {}

  record Asked(SimRequest request) implements Input {}

  record DeclaredGone(String address) implements Input {}

  record Readmitted(String address) implements Input {}

  record Retired() implements Input {}

  record Reopened() implements Input {}

  record Archived(long inStepMillis) implements Input {}

  record Testified(Testimony testimony) implements Input {}

  record ToldToSaveAlone() implements Input {}
}
