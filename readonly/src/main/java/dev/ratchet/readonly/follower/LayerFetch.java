package dev.ratchet.readonly.follower;

import dev.ratchet.directory.apply.LayerExchange;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.replication.record.LayerRef;
import dev.ratchet.transfer.storage.StagingRoom;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Copies a source's redacted layers to where the store mounts them from. */
record LayerFetch(Link link, LayerExchange store, StagingRoom room) {
  private static final Duration PAGE_LIMIT = Duration.ofMinutes(10);

  /** It keeps what an earlier fetch brought, also of a file that it did not finish. */
  void fetch(LayerRef layer) throws IOException {
    Path file = store.incoming(layer.name());
    try (FileOutputStream out = new FileOutputStream(file.toFile(), /* append= */ true)) {
      for (long held = Files.size(file); held < layer.bytes(); held = Files.size(file)) {
        byte[] place = new Messages.LayerPlace(layer, held).encode();
        byte[] page = link.call(Call.LAYER_PAGE, place, PAGE_LIMIT).array();
        if (page.length == 0) {
          break;
        }
        room.require(page.length);
        out.write(page);
      }
      out.getFD().sync();
    }
    if (checksum(file) != layer.crc()) {
      Files.delete(file);
      throw new IOException("a layer failed its checksum");
    }
  }

  private static int checksum(Path file) throws IOException {
    try (var in = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      in.transferTo(OutputStream.nullOutputStream());
      return (int) in.getChecksum().getValue();
    }
  }
}
