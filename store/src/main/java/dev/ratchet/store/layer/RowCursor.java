package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Passes over a layer's rows in the order of their IDs. For one thread. */
public final class RowCursor {
  private static final ByteReader NO_GAPS = new ByteReader(new byte[0]);

  private final BlockInput file;
  private final BlockInput.Window window;
  private final RowDecoder decoder;
  private final List<RowPart> parts;
  private final long fromId;
  private int part = -1;
  private @Nullable IdDirectory directory;
  private RowDecoder.@Nullable Tables tables;
  private @Nullable BitSet wantedShapes;
  private int page;
  private ByteReader gaps = NO_GAPS;
  private long id;

  /** Null until a row of this page is asked for. */
  private @Nullable BitReader bits;

  /** The page's rows up to the current one that {@link #bits} has not passed. */
  private int unread;

  /** Where the row that was last decoded begins. The row itself may be too large to keep. */
  private @Nullable BitReader rowStart;

  /** No part before these has an ID from {@code fromId} on. */
  RowCursor(BlockInput file, List<RowPart> parts, long fromId) {
    this.file = file;
    this.parts = parts;
    this.fromId = fromId;
    window = file.new Window();
    decoder = new RowDecoder(file);
  }

  /** Moves to the next row, which at the start is the first. It reads no page. */
  public boolean next() {
    try {
      do {
        if (gaps.hasMore()) {
          id += gaps.varLong();
          unread++;
        } else if (!nextPage()) {
          return false;
        }
      } while (id < fromId);
      return true;
    } catch (RuntimeException e) {
      throw file.damaged(e);
    }
  }

  private boolean nextPage() {
    if (directory != null && page + 1 < directory.pages.count()) {
      page++;
    } else if (part + 1 < parts.size()) {
      part++;
      directory = parts.get(part).directory().get(part == 0);
      tables = null;
      wantedShapes = null;
      page = directory.pageOf(fromId);
    } else {
      return false;
    }
    id = directory.firstId(page);
    gaps = directory.gaps(page);
    bits = null;
    unread = 1;
    return true;
  }

  public long id() {
    return id;
  }

  public byte[] row() {
    try {
      RowDecoder.Tables model = moveToRow();
      if (unread == 0) {
        return decoder.decode(id, model, Objects.requireNonNull(rowStart).copy());
      }
      unread = 0;
      rowStart = Objects.requireNonNull(bits).copy();
      return decoder.decode(id, model, bits);
    } catch (RuntimeException e) {
      throw file.damaged(e);
    }
  }

  /** Before {@link #row}. It is 0 for a row within a page, which has less than 100 kB. */
  int lengthIfLarge() {
    try {
      return moveToRow().blobLength(Objects.requireNonNull(bits).copy());
    } catch (RuntimeException e) {
      throw file.damaged(e);
    }
  }

  /**
   * Before {@link #row}, and with the same test of an attribute's name at each call. It reads no
   * page of a part in which no row has one.
   */
  public boolean mayHave(Predicate<byte[]> attribute) {
    try {
      if (wantedShapes == null) {
        wantedShapes = tables().shapesThatMayHave(attribute);
      }
      return !wantedShapes.isEmpty()
          && wantedShapes.get(moveToRow().nextShapeNumber(Objects.requireNonNull(bits).copy()));
    } catch (RuntimeException e) {
      throw file.damaged(e);
    }
  }

  private RowDecoder.Tables tables() {
    if (tables == null) {
      tables = parts.get(part).tables().get(part == 0);
    }
    return tables;
  }

  private RowDecoder.Tables moveToRow() {
    RowDecoder.Tables model = tables();
    if (bits == null) {
      bits = window.page(Objects.requireNonNull(directory).pages.get(page));
    }
    for (; unread > 1; unread--) {
      model.skip(bits);
    }
    return model;
  }
}
