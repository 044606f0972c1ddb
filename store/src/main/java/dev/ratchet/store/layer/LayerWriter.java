package dev.ratchet.store.layer;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Invariant;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes a layer: its rows, then its sections, then its head. It holds one part at a time. A disk
 * failure before {@link #finish} is an {@link UncheckedIOException}.
 */
public final class LayerWriter implements AutoCloseable {
  private final Path path;
  private final BlockOutput file;

  /** Each list in it has a true flag before each item, and a false one at its end. */
  private final ByteWriter footer = new ByteWriter(1024);

  private final Set<String> sections = new HashSet<>();
  private final ByteWriter lastKey = new ByteWriter();
  private @Nullable RowPartWriter rowPart;
  private @Nullable KeyPartWriter keyPart;
  private long lastId;

  /** The rows, or the keys of the current section. */
  private long items;

  private boolean finished;

  /** The file must not exist. */
  public LayerWriter(Path file) throws IOException {
    path = file;
    this.file = new BlockOutput(file);
  }

  /** Any bytes may be a row, and a single encoded state packs best. */
  public void row(long id, byte[] row) {
    Invariant.check(id > lastId && sections.isEmpty(), "a layer's rows come first, and in order");
    if (rowPart == null) {
      rowPart = new RowPartWriter(file, id);
    }
    rowPart.add(id, row);
    lastId = id;
    items++;
    if (rowPart.isFull()) {
      endPart();
    }
  }

  /** Begins a section, which may stay empty. */
  public void section(String name) {
    Invariant.check(sections.add(name), "a layer's sections have distinct names");
    endList();
    footer.flag(true).text(name);
  }

  /** The key's first {@code filtered} bytes, if any, are noted for {@link Section#mayHold}. */
  public void key(byte[] key, int filtered, byte[] value) {
    Invariant.check(
        !sections.isEmpty()
            && (items == 0
                || Arrays.compareUnsigned(lastKey.array(), 0, lastKey.size(), key, 0, key.length)
                    < 0),
        "a layer's keys lie in sections, and in order");
    if (keyPart == null) {
      keyPart = new KeyPartWriter(file, key);
    }
    keyPart.add(lastKey, key, filtered, value);
    lastKey.clear().raw(key);
    items++;
    if (keyPart.isFull()) {
      endPart();
    }
  }

  private void endPart() {
    if (rowPart != null) {
      rowPart.finish(footer.flag(true));
    } else if (keyPart != null) {
      keyPart.finish(footer.flag(true));
    }
    rowPart = null;
    keyPart = null;
  }

  private void endList() {
    endPart();
    footer.flag(false).varLong(items);
    items = 0;
  }

  /** Syncs the file, makes it read-only, and returns the CRC-32C of all its bytes. */
  public int finish(byte[] head) throws IOException {
    try {
      endList();
      int crc = file.finish(footer.flag(false).bytes(head).toArray());
      if (!path.toFile().setReadOnly()) {
        throw new IOException("cannot make " + path + " read-only");
      }
      finished = true;
      return crc;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Deletes the file unless it was finished. */
  @Override
  public void close() throws IOException {
    file.close();
    if (!finished) {
      Files.deleteIfExists(path);
    }
  }
}
