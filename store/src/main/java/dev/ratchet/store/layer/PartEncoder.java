package dev.ratchet.store.layer;

import dev.ratchet.model.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gathers a part's tokens, and then writes its pages. Callers number the columns of each type. */
final class PartEncoder {
  static final int HEAP_BYTES_A_COLUMN = 512;

  private static final int MAX_HEAP_BYTES = 16 << 20;
  private static final int HEAP_BYTES_A_TOKEN = 20;
  private static final int HEAP_BYTES_A_FORM_POSITION = 48;
  private static final int MAX_PAGE_HEAP_BYTES = 16 << 10;

  private final BlockOutput file;
  private @Nullable NumberColumn[] numbers = {};
  private @Nullable TextColumn[] texts = {};

  /** Each token's column: a number column's index, or the complement of a text column's. */
  private int[] tokens = new int[64];

  private int count;
  private final List<Integer> pageEnds = new ArrayList<>();
  private long tokenBytes;
  private long tokenBytesBeforePage;
  private long otherBytes;

  PartEncoder(BlockOutput file) {
    this.file = file;
  }

  void number(int column, long value) {
    reserveNumber(column);
    fillNumber(column, value);
  }

  /** Gives a number its place among the tokens. {@link #fillNumber} must follow. */
  void reserveNumber(int column) {
    addToken(column);
  }

  void fillNumber(int column, long value) {
    if (column >= numbers.length) {
      numbers = Arrays.copyOf(numbers, column + 1);
    }
    NumberColumn values = numbers[column];
    if (values == null) {
      values = new NumberColumn();
      numbers[column] = values;
      charge(HEAP_BYTES_A_COLUMN);
    }
    values.add(value);
  }

  /** For up to {@link TextColumn#MAX_BYTES}. */
  void text(int column, byte[] bytes, int from, int to) {
    if (column >= texts.length) {
      texts = Arrays.copyOf(texts, column + 1);
    }
    TextColumn values = texts[column];
    if (values == null) {
      values = new TextColumn();
      texts[column] = values;
      charge(HEAP_BYTES_A_COLUMN);
    }
    if (values.add(bytes, from, to)) {
      charge(HEAP_BYTES_A_FORM_POSITION * (to - from));
    }
    tokenBytes += to - from;
    addToken(~column);
  }

  /** Writes bytes of any length as a block of their own, to which two numbers point. */
  void blob(int numberColumn, byte[] bytes) {
    Extent block = file.writeCompressed(bytes);
    number(numberColumn, block.offset());
    number(numberColumn, block.length());
  }

  private void addToken(int column) {
    if (count == tokens.length) {
      tokens = Arrays.copyOf(tokens, 2 * count);
    }
    tokens[count++] = column;
    tokenBytes += HEAP_BYTES_A_TOKEN;
  }

  /** Counts memory that the caller holds until the part ends. */
  void charge(int heapBytes) {
    otherBytes += heapBytes;
  }

  boolean isFull() {
    return tokenBytes + otherBytes >= MAX_HEAP_BYTES;
  }

  boolean pageIsFull() {
    return tokenBytes - tokenBytesBeforePage >= MAX_PAGE_HEAP_BYTES;
  }

  void endPage() {
    pageEnds.add(count);
    tokenBytesBeforePage = tokenBytes;
  }

  /** After the last {@link #endPage}. It adds a {@link PartModel} and a {@link PageTable}. */
  void finish(ByteWriter model, ByteWriter directory) {
    writeModels(numbers, model);
    writeModels(texts, model);
    BitWriter bits = new BitWriter();
    List<Extent> pages = new ArrayList<>();
    int next = 0;
    for (int end : pageEnds) {
      for (; next < end; next++) {
        int column = tokens[next];
        Objects.requireNonNull(column >= 0 ? numbers[column] : texts[~column]).encodeNext(bits);
      }
      pages.add(bits.moveTo(file));
    }
    PageTable.write(pages, directory);
  }

  private static void writeModels(@Nullable Column[] columns, ByteWriter out) {
    out.varLong(columns.length);
    for (Column column : columns) {
      out.flag(column != null);
      if (column != null) {
        column.writeModel(out);
      }
    }
  }
}
