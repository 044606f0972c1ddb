package dev.ratchet.transfer.repair;

import dev.ratchet.disk.FileDisk;
import dev.ratchet.model.RunId;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.replication.port.Disk;
import dev.ratchet.replication.port.Remains;
import dev.ratchet.replication.record.LayerOffer;
import dev.ratchet.replication.record.LayerRef;
import dev.ratchet.store.UnlistedLayer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToLongFunction;

/** The layers of a damaged store, whose files stay as they are until it is replaced. */
record SalvagedLayers(Path store) implements Remains.StoredLayers {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);

  @Override
  public List<LayerOffer.Layer> beyond(ToLongFunction<RunId> heads) {
    try {
      return UnlistedLayer.in(store, heads).stream()
          .map(layer ->
              new LayerOffer.Layer(
                  new LayerRef(layer.name(), layer.crc(), layer.bytes()), layer.head()))
          .toList();
    } catch (IOException e) {
      log(e);
      return List.of();
    }
  }

  @Override
  public boolean giveTo(Disk copy, List<LayerRef> files) {
    try {
      UnlistedLayer.link(
          store, files.stream().map(LayerRef::name).toList(), ((FileDisk) copy).entries());
      return true;
    } catch (IOException e) {
      log(e);
      return false;
    }
  }

  private static void log(IOException e) {
    LOG.log(
        System.Logger.Level.WARNING,
        "cannot keep the damaged store's layers: " + Failures.describe(e));
  }
}
