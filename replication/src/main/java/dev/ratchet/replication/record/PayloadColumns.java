package dev.ratchet.replication.record;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.MalformedException;
import java.util.Arrays;
import java.util.List;

/**
 * Compresses payloads without knowing what is in them. Those of one length are mostly of one kind,
 * so they are laid out as a table and stored column by column. What they share then costs nothing,
 * and a hash costs little more than its own bits. See journal/packed-journal.md.
 */
final class PayloadColumns {
  private static final int ZSTD_LEVEL = 1;
  private static final int LEAST_ROWS = 64;
  private static final int WIDEST_ROW = 1024;

  /** All payloads: the tables row by row, narrowest first, and then the others. */
  final byte[] bytes;

  final int[] lengths;
  final int[] starts;

  /** For each length, how many rows its table has, or 0 if it has none. */
  private final int[] heights = new int[WIDEST_ROW + 1];

  private final int tablesEnd;

  /** The layout follows from the lengths alone, so the reader arrives at the same one. */
  private PayloadColumns(int[] lengths, int mostBytes) {
    this.lengths = lengths;
    long total = 0;
    for (int length : lengths) {
      total += length;
      heights[Math.min(length, WIDEST_ROW)] += length <= WIDEST_ROW ? 1 : 0;
    }
    if (total > mostBytes) {
      throw tooLarge();
    }
    int tables = 0;
    for (int width = 0; width <= WIDEST_ROW; width++) {
      tables += heights[width] >= LEAST_ROWS ? width * heights[width] : 0;
    }
    tablesEnd = tables;
    bytes = new byte[(int) total];
    starts = placePayloads();
  }

  /** Among the others, the widest come first, and then the rest by length. */
  private int[] placePayloads() {
    int[] places = new int[lengths.length];
    int other = tablesEnd;
    for (int i = 0; i < lengths.length; i++) {
      places[i] = other;
      other += lengths[i] > WIDEST_ROW ? lengths[i] : 0;
    }
    int[] next = new int[WIDEST_ROW + 1];
    for (int width = 0, table = 0; width <= WIDEST_ROW; width++) {
      int size = width * heights[width];
      if (heights[width] >= LEAST_ROWS) {
        next[width] = table;
        table += size;
      } else {
        heights[width] = 0;
        next[width] = other;
        other += size;
      }
    }
    for (int i = 0; i < lengths.length; i++) {
      if (lengths[i] <= WIDEST_ROW) {
        places[i] = next[lengths[i]];
        next[lengths[i]] += lengths[i];
      }
    }
    return places;
  }

  static void write(List<byte[]> payloads, ByteWriter out) {
    int[] lengths = payloads.stream().mapToInt(payload -> payload.length).toArray();
    PayloadColumns all = new PayloadColumns(lengths, Integer.MAX_VALUE);
    ByteWriter listed = new ByteWriter();
    for (int i = 0; i < lengths.length; i++) {
      listed.varLong(lengths[i]);
      System.arraycopy(payloads.get(i), 0, all.bytes, all.starts[i], lengths[i]);
    }
    compress(listed.toArray(), out);
    for (int width = 0, at = 0; width <= WIDEST_ROW; width++) {
      if (all.heights[width] > 0) {
        byte[] columns = new byte[width * all.heights[width]];
        ByteTables.turn(all.bytes, at, all.heights[width], width, columns, 0);
        compress(columns, out);
        at += columns.length;
      }
    }
    compress(Arrays.copyOfRange(all.bytes, all.tablesEnd, all.bytes.length), out);
  }

  /** So many payloads, which may take up to {@code mostBytes} together. */
  static PayloadColumns read(ByteReader in, int count, int mostBytes, ZstdDecompressCtx zstd) {
    ByteReader listed = new ByteReader(decompress(in, mostBytes, zstd));
    int[] lengths = new int[Math.min(count, mostBytes)];
    for (int i = 0; i < lengths.length; i++) {
      lengths[i] = listed.varInt();
    }
    if (listed.hasMore() || lengths.length < count) {
      throw new MalformedException("a block's changes do not match its head");
    }
    PayloadColumns all = new PayloadColumns(lengths, mostBytes);
    for (int width = 0, at = 0; width <= WIDEST_ROW; width++) {
      if (all.heights[width] > 0) {
        byte[] columns = decompressExactly(in, width * all.heights[width], zstd);
        ByteTables.turn(columns, 0, width, all.heights[width], all.bytes, at);
        at += columns.length;
      }
    }
    byte[] others = decompressExactly(in, all.bytes.length - all.tablesEnd, zstd);
    System.arraycopy(others, 0, all.bytes, all.tablesEnd, others.length);
    return all;
  }

  static void compress(byte[] bytes, ByteWriter out) {
    out.varLong(bytes.length).bytes(Zstd.compress(bytes, ZSTD_LEVEL));
  }

  private static byte[] decompressExactly(ByteReader in, int size, ZstdDecompressCtx zstd) {
    byte[] part = decompress(in, size, zstd);
    if (part.length != size) {
      throw new MalformedException("a block's table has the wrong size");
    }
    return part;
  }

  static byte[] decompress(ByteReader in, long mostBytes, ZstdDecompressCtx zstd) {
    int size = in.varInt();
    if (size > mostBytes) {
      throw tooLarge();
    }
    int length = in.varInt();
    try {
      return zstd.decompress(in.array(), in.skip(length), length, size);
    } catch (ZstdException e) {
      throw new MalformedException("a block does not unpack: " + e.getMessage());
    }
  }

  private static MalformedException tooLarge() {
    return new MalformedException("a block is larger than its head says");
  }
}
