package dev.ratchet.transfer.file;

import dev.ratchet.peer.FileLink;
import dev.ratchet.replication.port.Outflow;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;

/** The sending end of each {@link Download}. */
public final class Upload implements FileLink.End {
  private interface DiskWork<T> {
    T run() throws IOException, InterruptedException;
  }

  private final Function<String, Optional<GrowingFile>> files;
  private final ObjIntConsumer<String> sentWhole;
  private final AtomicLong sentBytes = new AtomicLong();
  private final AtomicInteger atDisk = new AtomicInteger();

  /**
   * {@code sentWhole} hears the name and the CRC-32C of each file that was sent from its first
   * byte.
   */
  public Upload(Function<String, Optional<GrowingFile>> files, ObjIntConsumer<String> sentWhole) {
    this.files = files;
    this.sentWhole = sentWhole;
  }

  /** Of all its links together. Any thread. */
  public Outflow outflow() {
    return new Outflow(sentBytes.get(), atDisk.get() > 0);
  }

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
      try (FileChannel in = awaitDisk(() -> FileChannel.open(file.path))) {
        for (long at = rest.from(); at < file.bytes; ) {
          long from = at;
          long until = file.awaitBeyond(from);
          link.awaitCredit(request.betweenSites());
          int sent =
              awaitDisk(() -> link.sendPiece(in, from, until, request.betweenSites(), crc::update));
          sentBytes.addAndGet(sent);
          at += sent;
        }
      }
      if (rest.from() == 0) {
        sentWhole.accept(rest.name(), (int) crc.getValue());
      }
    }
    link.drain();
  }

  private <T> T awaitDisk(DiskWork<T> work) throws IOException, InterruptedException {
    atDisk.incrementAndGet();
    try {
      return work.run();
    } finally {
      atDisk.decrementAndGet();
    }
  }
}
