package dev.ratchet.transfer.file;

import java.io.IOException;
import java.nio.file.Path;

/** A file that may still be arriving. Any thread may read what has been written. */
public final class GrowingFile {
  /** What both ends of a link call it. */
  public final String name;

  public final Path path;
  public final long bytes;
  private long written;
  private boolean growing;

  private GrowingFile(String name, Path path, long bytes, long written) {
    this.name = name;
    this.path = path;
    this.bytes = bytes;
    this.written = written;
  }

  public static GrowingFile whole(String name, Path path, long bytes) {
    return new GrowingFile(name, path, bytes, bytes);
  }

  /** What the path holds already counts once a {@link Download} has read it. */
  public static GrowingFile expected(String name, Path path, long bytes) {
    return new GrowingFile(name, path, bytes, 0);
  }

  /** Names a file that never changes by its content, so that any source can complete it. */
  public static String nameOf(String file, int crc, long bytes) {
    return file + "-" + Integer.toHexString(crc) + "-" + bytes;
  }

  synchronized long written() {
    return written;
  }

  synchronized void setWritten(long count) {
    written = count;
    notifyAll();
  }

  synchronized void setGrowing(boolean expected) {
    growing = expected;
    notifyAll();
  }

  /** Returns how much is written, once that is more than so many bytes. */
  synchronized long awaitBeyond(long count) throws IOException, InterruptedException {
    while (written <= count) {
      if (!growing) {
        throw new IOException("this server's own fetch has ended");
      }
      wait();
    }
    return written;
  }
}
