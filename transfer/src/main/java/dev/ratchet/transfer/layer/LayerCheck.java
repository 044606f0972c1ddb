package dev.ratchet.transfer.layer;

import dev.ratchet.peer.FileLink;
import dev.ratchet.replication.record.LayerRef;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Takes a layer's bytes in order, and throws at the last of them if its checksum fails. */
final class LayerCheck implements FileLink.Sink {
  private final LayerRef layer;
  private final CRC32C crc = new CRC32C();
  private long seen;

  LayerCheck(LayerRef layer) {
    this.layer = layer;
  }

  @Override
  public void take(ByteBuffer bytes) throws IOException {
    seen += bytes.remaining();
    crc.update(bytes);
    if (seen == layer.bytes() && (int) crc.getValue() != layer.crc()) {
      throw new IOException("layer " + layer.name() + " fails its checksum");
    }
  }
}
