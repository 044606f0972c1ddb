package dev.ratchet.disk;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A read-only server's data directory, locked and held open: a few small files, and the folder of
 * its copy. All of it can be fetched again.
 */
public final class ReadOnlyDirectory implements AutoCloseable {
  /** Names the current copy. It is written first, and so tells this kind of directory apart. */
  private static final String POINTER = "read-only";

  private static final String COPY = "copy-";
  private static final Set<String> HARMLESS =
      Set.of("lost+found", "lock", POINTER + DurableFiles.UNFINISHED);

  private final Path place;
  private final PinnedDirectory root;
  private final Closeable lock;

  public ReadOnlyDirectory(Path place) throws IOException {
    this.place = place;
    root = PinnedDirectory.open(Files.createDirectories(place));
    try {
      List<String> names = DurableFiles.names(root.path());
      if (!names.contains(POINTER)) {
        if (!HARMLESS.containsAll(names)) {
          throw new RefusedException(
              place
                  + " is not a read-only server's, and may hold every password. Give this server a"
                  + " new disk, and an empty data directory");
        }
        Files.setPosixFilePermissions(root.path(), PosixFilePermissions.fromString("rwx------"));
        save(file(POINTER), new ByteWriter().text(""));
      }
      lock = DirectoryLock.forServer(root.path(), place);
    } catch (IOException | RuntimeException e) {
      root.close();
      throw e;
    }
  }

  /** What {@link #save} wrote. Empty if the file is missing or damaged. */
  public static Optional<ByteReader> load(Path file) throws IOException {
    try {
      return DurableFiles.load(file).map(ByteReader::new);
    } catch (DamagedException e) {
      return Optional.empty();
    }
  }

  /** Replaces a file atomically and durably. */
  public static void save(Path file, ByteWriter content) {
    try {
      DurableFiles.save(file, content.toArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For what can wait until the disk has room. Says whether it was saved. */
  public static boolean trySave(Path file, ByteWriter content) {
    try {
      DurableFiles.save(file, content.toArray());
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Overwrites and empties a file where it lies, which a full disk allows. */
  public static void erase(Path file) {
    try (FileChannel old =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      try {
        overwrite(old);
      } finally {
        old.truncate(0).force(true);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void overwrite(FileChannel file) throws IOException {
    DurableFiles.write(file, ByteBuffer.allocate(Math.toIntExact(file.size())), 0);
    file.force(false);
  }

  /** Saves, and then overwrites what the file held. */
  public static void saveAndErase(Path file, ByteWriter content) {
    try (FileChannel old =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      save(file, content);
      overwrite(old);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Valid until this is closed. */
  public Path file(String name) {
    return root.path().resolve(name);
  }

  /** Also deletes every other copy. */
  public Optional<Folder> openCopy() throws IOException {
    String current = load(file(POINTER)).map(ByteReader::text).orElse("");
    for (String name : DurableFiles.names(root.path())) {
      if (name.startsWith(COPY) && !name.equals(current)) {
        folder(name).delete();
      }
    }
    return current.startsWith(COPY) && Files.isDirectory(file(current))
        ? Optional.of(folder(current))
        : Optional.empty();
  }

  /** An empty folder for a new copy. */
  public Folder stage() throws IOException {
    String name = COPY + Folder.uniqueSuffix();
    Files.createDirectory(file(name));
    return folder(name);
  }

  /** The next {@link #openCopy} gives this one. */
  public void switchTo(Folder staged) throws IOException {
    DurableFiles.syncTree(staged.path());
    save(file(POINTER), new ByteWriter().text(staged.name()));
  }

  /** The next {@link #openCopy} gives none. It needs no free space. */
  public void discardCopy() {
    erase(file(POINTER));
  }

  /** Whether the host has left both where they were. */
  public boolean isInPlace(@Nullable Folder copy) {
    return root.isAt(place) && (copy == null || copy.isInPlace());
  }

  private Folder folder(String name) throws IOException {
    return new Folder(file(name), place.resolve(name));
  }

  @Override
  public void close() throws IOException {
    try (root) {
      lock.close();
    }
  }
}
