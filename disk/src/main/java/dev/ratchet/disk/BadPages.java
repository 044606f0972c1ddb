package dev.ratchet.disk;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** Reads a file around its bad sectors. A page that does not read comes as bytes of all ones. */
public final class BadPages {
  private static final int PAGE_BYTES = 4096;

  private BadPages() {}

  /** The copy must not exist, since it could be a link to the original. */
  public static void copyAround(Path file, Path copy) throws IOException {
    try (OutputStream out =
        new BufferedOutputStream(Files.newOutputStream(copy, StandardOpenOption.CREATE_NEW))) {
      readAround(file, out);
    }
  }

  static void readAround(Path file, OutputStream out) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      byte[] page = new byte[PAGE_BYTES];
      for (long at = 0, size = channel.size(); at < size; at += PAGE_BYTES) {
        int length = (int) Math.min(PAGE_BYTES, size - at);
        try {
          length = Channels.newInputStream(channel.position(at)).readNBytes(page, 0, length);
        } catch (IOException badPage) {
          Arrays.fill(page, (byte) -1);
        }
        out.write(page, 0, length);
      }
    }
  }
}
