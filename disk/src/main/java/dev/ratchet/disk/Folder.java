package dev.ratchet.disk;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A directory right under the data directory, held open: a state, a staged copy or a checkpoint.
 */
public final class Folder implements AutoCloseable {
  private final PinnedDirectory pin;
  private final Path place;

  /**
   * @param pinnedPath the way to it through the open data directory
   * @param place the way to it that the host sees
   */
  Folder(Path pinnedPath, Path place) throws IOException {
    this.pin = PinnedDirectory.open(pinnedPath);
    this.place = place;
  }

  static String uniqueSuffix() {
    return Long.toUnsignedString(ThreadLocalRandom.current().nextLong(), Character.MAX_RADIX);
  }

  /** Valid until this folder is closed or deleted. */
  public Path path() {
    return pin.path();
  }

  String name() {
    return place.getFileName().toString();
  }

  boolean isInPlace() {
    return pin.isAt(place);
  }

  /** Also closes it. What cannot be deleted now is tried again at the next start. */
  public void delete() {
    try (pin) {
      DurableFiles.deleteChildren(path());
      if (isInPlace()) {
        Files.delete(place);
      }
    } catch (IOException e) {
      System.getLogger("ratchet.disk").log(Level.DEBUG, "could not delete " + place, e);
    }
  }

  @Override
  public void close() throws IOException {
    pin.close();
  }
}
