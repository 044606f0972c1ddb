package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a layer in place, for any thread. Each block is checked as it is read from the file, and a
 * read that meets damage throws a {@link DamagedLayerException} inside an {@link
 * UncheckedIOException}. A cursor that has thrown must not be used again.
 */
public final class LayerFile implements AutoCloseable {
  private final BlockInput file;
  private final List<RowPart> parts = new ArrayList<>();
  private final Map<String, Section> sections = new LinkedHashMap<>();
  private final long[] firstIds;
  private final long rows;
  private final byte[] head;

  private LayerFile(BlockInput file) {
    this.file = file;
    ByteReader footer = new ByteReader(file.footer());
    while (footer.flag()) {
      parts.add(RowPart.read(file, footer));
    }
    firstIds = parts.stream().mapToLong(RowPart::firstId).toArray();
    rows = footer.varLong();
    while (footer.flag()) {
      sections.put(footer.text(), new Section(file, footer));
    }
    head = footer.bytes();
  }

  /** It reads only the footer. */
  public static LayerFile open(Path file) throws IOException {
    return open(file, false);
  }

  /** Reads all of the file, and throws {@link DamagedLayerException} if any byte is wrong. */
  public static void verify(Path file) throws IOException {
    open(file, true).close();
  }

  private static LayerFile open(Path path, boolean verified) throws IOException {
    BlockInput file = new BlockInput(path);
    try {
      LayerFile layer = new LayerFile(file);
      if (verified) {
        file.verifyDigest();
      }
      return layer;
    } catch (RuntimeException e) {
      file.close();
      throw new DamagedLayerException(path, e);
    }
  }

  public byte[] head() {
    return head.clone();
  }

  /** The size of the file. */
  public long bytes() {
    return file.size();
  }

  /** Exact, and it reads no page. */
  public boolean holds(long id) {
    if (parts.isEmpty()) {
      return false;
    }
    RowPart part = parts.get(partOf(id));
    try {
      return id >= part.firstId() && id <= part.lastId() && part.directory().get().holds(id);
    } catch (RuntimeException e) {
      throw file.damaged(e);
    }
  }

  public byte @Nullable [] row(long id) {
    return row(id, _ -> {});
  }

  /** {@code admit} is given a large row's length before that row is read, and may throw. */
  public byte @Nullable [] row(long id, IntConsumer admit) {
    if (!holds(id)) {
      return null;
    }
    RowCursor cursor = rows(id);
    if (cursor.next()) {
      admit.accept(cursor.lengthIfLarge());
    }
    return cursor.row();
  }

  public long rows() {
    return rows;
  }

  public RowCursor rows(long fromId) {
    return new RowCursor(file, parts.subList(partOf(fromId), parts.size()), fromId);
  }

  private int partOf(long id) {
    return Bisection.last(parts.size(), part -> firstIds[part] <= id);
  }

  /** Reads the directories and filters that lookups would otherwise read one by one. */
  public void loadDirectories() {
    try {
      for (RowPart part : parts) {
        part.directory().get();
        part.tables().get();
      }
      sections.values().forEach(Section::loadDirectories);
    } catch (RuntimeException e) {
      throw file.damaged(e);
    }
  }

  /** In the order in which they were written. */
  public List<String> sections() {
    return List.copyOf(sections.keySet());
  }

  public @Nullable Section section(String name) {
    return sections.get(name);
  }

  @Override
  public void close() {
    file.close();
  }
}
