package dev.ratchet.store;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import dev.ratchet.model.Invariant;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Packs single records for the cache, by a dictionary that it learns from the store's own. That
 * leaves a quarter of a typical record. The dictionary lasts as long as the cache, and neither is
 * ever stored. Safe for any thread, and none waits for another.
 */
final class RecordPacker implements AutoCloseable {
  /** The base and the units, which every search reads, are smaller. */
  private static final int MIN_RECORD_BYTES = 256;

  /** A larger record is mostly a photo or certificates, which do not shrink. */
  static final int MAX_RECORD_BYTES = 8 << 10;

  private static final int MIN_SAMPLES = 64;
  private static final int MAX_SAMPLE_BYTES = 1 << 20;
  private static final int DICTIONARY_BYTES = 16 << 10;
  private static final int LEVEL = 1;

  /** A zero, and the record's length in two bytes. After a length of 0 it follows as it is. */
  private static final int HEADER_BYTES = 3;

  private static final int CODERS = 64;

  /** Keeps two threads' slots out of one line of the processor's cache. */
  private static final int SLOT_SPACING = 16;

  private record Dictionary(ZstdDictCompress packing, ZstdDictDecompress unpacking) {}

  /** Holds native memory, which a thread-local one would leak as its thread ends. */
  private static final class Coder {
    final ZstdCompressCtx packing = new ZstdCompressCtx().setDictID(false).setContentSize(false);
    final ZstdDecompressCtx unpacking = new ZstdDecompressCtx();
    final byte[] buffer = new byte[HEADER_BYTES + (int) Zstd.compressBound(MAX_RECORD_BYTES)];

    Coder(Dictionary dictionary) {
      packing.setMagicless(true).loadDict(dictionary.packing);
      unpacking.setMagicless(true).loadDict(dictionary.unpacking);
    }

    void close() {
      packing.close();
      unpacking.close();
    }
  }

  private final AtomicReferenceArray<@Nullable Coder> idle =
      new AtomicReferenceArray<>(CODERS * SLOT_SPACING);
  private volatile @Nullable Dictionary dictionary;
  private volatile boolean closed;

  /** From now on it packs, unless the records teach too little. It learns only once. */
  synchronized void learn(List<byte[]> records) {
    List<byte[]> samples = records.stream().filter(RecordPacker::isWorthPacking).toList();
    if (dictionary != null || samples.size() < MIN_SAMPLES) {
      return;
    }
    ZstdDictTrainer trainer = new ZstdDictTrainer(MAX_SAMPLE_BYTES, DICTIONARY_BYTES, LEVEL);
    samples.forEach(trainer::addSample);
    try {
      byte[] learnt = trainer.trainSamples();
      dictionary =
          new Dictionary(new ZstdDictCompress(learnt, LEVEL), new ZstdDictDecompress(learnt));
    } catch (ZstdException e) {
      System.getLogger("dev.ratchet.directory")
          .log(System.Logger.Level.INFO, "the cache keeps entries unpacked: " + e.getMessage());
    }
  }

  private static boolean isWorthPacking(byte[] record) {
    return record.length >= MIN_RECORD_BYTES && record.length <= MAX_RECORD_BYTES;
  }

  /** Something from which {@link #unpack} makes the record, and often the record itself. */
  byte[] pack(byte[] record) {
    if (dictionary == null || !isWorthPacking(record)) {
      return unpacked(record);
    }
    Coder coder = take();
    try {
      byte[] out = coder.buffer;
      ByteBuffer.wrap(out).putChar(1, (char) record.length);
      int length =
          HEADER_BYTES
              + coder.packing.compressByteArray(
                  out, HEADER_BYTES, out.length - HEADER_BYTES, record, 0, record.length);
      return length < record.length ? Arrays.copyOf(out, length) : unpacked(record);
    } finally {
      giveBack(coder);
    }
  }

  private static byte[] unpacked(byte[] record) {
    return hasHeader(record) ? Keys.join(new byte[HEADER_BYTES], record) : record;
  }

  /** Bytes without one are the record itself. */
  static boolean hasHeader(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == 0;
  }

  byte[] unpack(byte[] cached) {
    if (!hasHeader(cached)) {
      return cached;
    }
    byte[] record = new byte[ByteBuffer.wrap(cached).getChar(1)];
    if (record.length == 0) {
      return Arrays.copyOfRange(cached, HEADER_BYTES, cached.length);
    }
    Coder coder = take();
    try {
      int length =
          coder.unpacking.decompressByteArray(
              record, 0, record.length, cached, HEADER_BYTES, cached.length - HEADER_BYTES);
      Invariant.check(length == record.length, "a cached record unpacks to its own length");
      return record;
    } finally {
      giveBack(coder);
    }
  }

  private Coder take() {
    return idle.getAndSet(slot(), null) instanceof Coder coder
        ? coder
        : new Coder(Objects.requireNonNull(dictionary));
  }

  private void giveBack(Coder coder) {
    if (!idle.compareAndSet(slot(), null, coder)) {
      coder.close();
    } else if (closed) {
      close();
    }
  }

  private static int slot() {
    return (int) (Thread.currentThread().threadId() % CODERS) * SLOT_SPACING;
  }

  /** Calls that come later still work. */
  @Override
  public void close() {
    closed = true;
    for (int slot = 0; slot < idle.length(); slot += SLOT_SPACING) {
      if (idle.getAndSet(slot, null) instanceof Coder coder) {
        coder.close();
      }
    }
  }
}
