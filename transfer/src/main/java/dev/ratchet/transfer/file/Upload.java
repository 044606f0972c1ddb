package dev.ratchet.transfer.file;

import dev.ratchet.peer.FileLink;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;

/**
 * The sending end of each {@link Download}.
 *
 * @param sentWhole hears the name and the CRC-32C of each file that was sent from its first byte
 */
public record Upload(
    Function<String, Optional<GrowingFile>> files, ObjIntConsumer<String> sentWhole)
    implements FileLink.End {
  @Override
  public void use(FileLink link) throws IOException, InterruptedException {
    FileRequest request = FileRequest.read(link.receive());
    for (FileRequest.Rest rest : request.files()) {
      GrowingFile file =
          files
              .apply(rest.name())
              .orElseThrow(() -> new IOException(rest.name() + " is not on offer"));
      CRC32C crc = new CRC32C();
      // A file exists from its first byte on.
      file.awaitBeyond(rest.from());
      try (FileChannel in = FileChannel.open(file.path)) {
        for (long at = rest.from(); at < file.bytes; ) {
          at += link.sendPiece(in, at, file.awaitBeyond(at), request.betweenSites(), crc::update);
        }
      }
      if (rest.from() == 0) {
        sentWhole.accept(rest.name(), (int) crc.getValue());
      }
    }
    link.drain();
  }
}
