package dev.ratchet.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Gives a data directory to one server, or to any number of readers. A process loses such a lock
 * when it closes any descriptor of the file, so nothing else may open it.
 */
public final class DirectoryLock {
  private static final String FILE = "lock";

  private DirectoryLock() {}

  /** {@code place} is the name of {@code root} that an operator knows. */
  static Closeable forServer(Path root, Path place) throws IOException {
    return take(
        FileChannel.open(root.resolve(FILE), CREATE, WRITE),
        false,
        "another server is using %s, or an export is; stop it, or give this one its own data directory"
            .formatted(place));
  }

  /** For the folder that a backup is unpacked in. Only a restore reports the refusal. */
  public static Closeable forUnpacking(Path folder) throws IOException {
    return take(
        FileChannel.open(folder.resolve(FILE), CREATE, WRITE),
        false,
        "another restore is running in " + folder.getParent());
  }

  public static Closeable forArchive(Path folder) throws IOException {
    return take(
        FileChannel.open(folder.resolve(FILE), CREATE, WRITE),
        false,
        "another archive is running in " + folder);
  }

  /** Writes nothing. A backup, or a state that was set aside, has no lock to take. */
  public static Closeable forReading(Path place) throws IOException {
    Path file = place.resolve(FILE);
    return Files.exists(file)
        ? take(
            FileChannel.open(file),
            true,
            "a server is using %s; stop it, or leave out --data to ask the server".formatted(place))
        : () -> {};
  }

  private static Closeable take(FileChannel channel, boolean shared, String refusal)
      throws IOException {
    boolean locked;
    try {
      locked = channel.tryLock(0, Long.MAX_VALUE, shared) != null;
    } catch (OverlappingFileLockException e) {
      locked = false;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    if (!locked) {
      channel.close();
      throw new RefusedException(refusal);
    }
    return channel;
  }
}
