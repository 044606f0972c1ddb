package dev.ratchet.directory.load;

import dev.ratchet.store.BaseTables;
import dev.ratchet.store.Family;
import dev.ratchet.store.TableWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The table files that an import writes, and their move into the store. */
final class Tables {
  /** Before compression. */
  private static final long MAX_FILE_BYTES = 128 << 20;

  private final BaseTables database;
  private final Supplier<Path> newFile;
  private final Map<Family, List<Path>> files = new EnumMap<>(Family.class);

  Tables(BaseTables database, Supplier<Path> newFile) {
    this.database = database;
    this.newFile = newFile;
  }

  /** Takes one range of keys in ascending order. */
  final class Range implements AutoCloseable {
    private final Family family;
    private @Nullable TableWriter writer;
    private Path file = Path.of("");
    private long bytes;

    Range(Family family) {
      this.family = family;
    }

    void put(byte[] key, byte[] value) {
      if (writer == null) {
        file = newFile.get();
        writer = database.tableWriter(family, file);
        bytes = 0;
      }
      writer.put(key, value);
      bytes += key.length + value.length;
      if (bytes >= MAX_FILE_BYTES) {
        close();
      }
    }

    @Override
    public void close() {
      if (writer != null) {
        try (TableWriter finished = writer) {
          writer = null;
          finished.finish();
        }
        add(family, warm(file));
      }
    }
  }

  /**
   * Reads the file back on this thread, which would otherwise fall to the one that moves all in.
   */
  private static Path warm(Path file) {
    try {
      Files.copy(file, OutputStream.nullOutputStream());
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void add(Family family, Path file) {
    files.computeIfAbsent(family, _ -> new ArrayList<>()).add(file);
  }

  synchronized void ingest() {
    files.forEach(database::ingest);
  }
}
