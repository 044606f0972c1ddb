package dev.ratchet.disk;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A directory addressed through an open descriptor. If the host swaps the data directory under a
 * paused process, every path of the old run, RocksDB's included, still leads to the old files or to
 * nothing. No such path may be used after {@link #close}: the number can then name another file.
 */
final class PinnedDirectory implements AutoCloseable {
  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");

  private final FileChannel channel;
  private final Path path;
  private final Object fileKey;

  private PinnedDirectory(FileChannel channel, Path path, Object fileKey) {
    this.channel = channel;
    this.path = path;
    this.fileKey = fileKey;
  }

  /** Java does not tell a channel's number, so this looks for the one that is new. */
  static synchronized PinnedDirectory open(Path directory) throws IOException {
    Object fileKey = fileKey(directory);
    List<Path> before = descriptorsOf(fileKey);
    FileChannel channel = FileChannel.open(directory);
    try {
      List<Path> added = descriptorsOf(fileKey);
      added.removeAll(before);
      if (added.size() != 1) {
        throw new IOException(directory + " changed while it was being opened");
      }
      return new PinnedDirectory(channel, added.getFirst(), fileKey);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  Path path() {
    return path;
  }

  /** Whether that path still leads here. The open descriptor keeps the inode from being reused. */
  boolean isAt(Path place) {
    return leadsTo(place, fileKey);
  }

  @Override
  public void close() throws IOException {
    synchronized (PinnedDirectory.class) {
      channel.close();
    }
  }

  private static List<Path> descriptorsOf(Object fileKey) throws IOException {
    String[] numbers = new File(DESCRIPTORS.toString()).list();
    if (numbers == null) {
      throw new IOException(
          "cannot list "
              + DESCRIPTORS
              + ": too many files are open, or this is not Linux with /proc");
    }
    List<Path> found = new ArrayList<>();
    for (String number : numbers) {
      if (leadsTo(DESCRIPTORS.resolve(number), fileKey)) {
        found.add(DESCRIPTORS.resolve(number));
      }
    }
    return found;
  }

  private static boolean leadsTo(Path place, Object fileKey) {
    try {
      return fileKey.equals(fileKey(place));
    } catch (IOException gone) {
      return false;
    }
  }

  private static Object fileKey(Path place) throws IOException {
    return Objects.requireNonNull(Files.readAttributes(place, BasicFileAttributes.class).fileKey());
  }
}
