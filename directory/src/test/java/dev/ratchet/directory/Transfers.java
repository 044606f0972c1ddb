package dev.ratchet.directory;

import dev.ratchet.directory.apply.LayerExchange;
import dev.ratchet.model.RunId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Brings layers from one store to another, as the replication core does. */
public final class Transfers {
  private Transfers() {}

  /** Copies what the source offers beyond those heads. Nothing is mounted yet. */
  public static List<LayerExchange.Incoming> fetch(
      Directory source, ToLongFunction<RunId> heads, Directory receiver) throws IOException {
    try (LayerExchange.Offer offer = source.layers().offer(heads)) {
      List<LayerExchange.Incoming> all =
          offer.layers().stream()
              .map(layer -> new LayerExchange.Incoming(layer.name(), layer.crc()))
              .toList();
      long bytes = offer.layers().stream().mapToLong(LayerExchange.Offered::bytes).sum();
      for (int i = 0; i < all.size(); i++) {
        Path incoming = receiver.layers().incoming(all.get(i).name());
        Path copy = Files.copy(offer.layers().get(i).file(), incoming.resolveSibling("copy"));
        Files.move(copy, incoming, StandardCopyOption.ATOMIC_MOVE);
        receiver.layers().arrived(all, bytes, all.get(i));
      }
      return all;
    }
  }

  /** How far a server with these heads would come by the source's layers, up to any gap. */
  public static Map<RunId, Long> reach(Directory source, Map<RunId, Long> heads) {
    Map<RunId, Long> reached = new HashMap<>(heads);
    try (LayerExchange.Offer offer = source.layers().offer(_ -> 0)) {
      offer.layers().stream()
          .flatMap(layer -> layer.head().spans().stream())
          .filter(span -> span.previousUsn() <= reached.getOrDefault(span.origin(), 0L))
          .forEach(span -> reached.merge(span.origin(), span.lastUsn(), Math::max));
    }
    return reached;
  }

  /** Mounts every layer of the source, whatever the receiver holds of it, under one USN. */
  public static void mountAll(Directory source, Directory receiver) throws IOException {
    receiver.flush();
    receiver.layers().deleteMounted();
    long usn = receiver.appliedUsn() + 1;
    receiver.layers().mount(fetch(source, _ -> 0, receiver), usn, usn).join();
  }
}
