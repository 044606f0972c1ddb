package dev.ratchet.store;

import java.util.Collections;
import java.util.Random;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import dev.ratchet.model.Invariant;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Packs single records, by a dictionary that it learns from the store's own. That leaves a quarter
 * of a typical record. Safe for any thread, and none waits for another.
 *
 * <p>A packed record is a zero, its dictionary's number, its length before and after in two bytes
 * each, and a zstd frame. Whatever follows that belongs to the record as it is. With the number 0
 * there are no lengths and no frame.
 */
final class RecordPacker implements AutoCloseable {
  /** A larger record is mostly a photo or certificates, which do not shrink. */
  static final int MAX_RECORD_BYTES = 8 << 10;

  private static final int MIN_SAMPLES = 64;
  private static final int MAX_SAMPLE_BYTES = 1 << 20;
  private static final int DICTIONARY_BYTES = 16 << 10;
  private static final int LEVEL = 1;
  private static final int MAX_NUMBER = 255;

  /** One sample in so many is kept back, to compare two dictionaries on. */
  private static final int SAMPLES_A_TRIAL = 8;

  /** A dictionary is kept for good, so a new one must leave less than this share of the bytes. */
  private static final double WORTH_REPLACING = 0.8;

  private static final int NUMBER = 1;
  private static final int LENGTH = 2;
  private static final int FRAME_LENGTH = 4;
  private static final int FRAME = 6;

  private static final int CODERS = 64;

  /** Keeps two threads' slots out of one line of the processor's cache. */
  private static final int SLOT_SPACING = 16;

  /** Its tables are made on first use, since a start needs few of them. */
  static final class Dictionary {
    final int number;
    final byte[] bytes;
    private volatile @Nullable ZstdDictCompress packing;
    private volatile @Nullable ZstdDictDecompress unpacking;

    Dictionary(int number, byte[] bytes) {
      this.number = number;
      this.bytes = bytes;
    }

    private ZstdDictCompress packing() {
      return packing instanceof ZstdDictCompress made
          ? made
          : (packing = new ZstdDictCompress(bytes, LEVEL));
    }

    private ZstdDictDecompress unpacking() {
      return unpacking instanceof ZstdDictDecompress made
          ? made
          : (unpacking = new ZstdDictDecompress(bytes));
    }
  }

  /** Holds native memory, which a thread-local one would leak as its thread ends. */
  @SuppressWarnings("ReferenceEquality")
  private static final class Coder {
    private final ZstdCompressCtx packing =
        new ZstdCompressCtx().setDictID(false).setContentSize(false).setMagicless(true);
    private final ZstdDecompressCtx unpacking = new ZstdDecompressCtx().setMagicless(true);
    private final byte[] buffer = new byte[FRAME + (int) Zstd.compressBound(MAX_RECORD_BYTES)];
    private @Nullable Dictionary packsBy;
    private @Nullable Dictionary unpacksBy;

    byte[] pack(byte[] record, Dictionary dictionary) {
      if (packsBy != dictionary) {
        packing.loadDict(dictionary.packing());
        packsBy = dictionary;
      }
      int length =
          packing.compressByteArray(buffer, FRAME, buffer.length - FRAME, record, 0, record.length);
      ByteBuffer.wrap(buffer)
          .put(NUMBER, (byte) dictionary.number)
          .putChar(LENGTH, (char) record.length)
          .putChar(FRAME_LENGTH, (char) length);
      return FRAME + length < record.length ? Arrays.copyOf(buffer, FRAME + length) : asIs(record);
    }

    byte[] unpack(byte[] packed, Dictionary dictionary) {
      if (unpacksBy != dictionary) {
        unpacking.loadDict(dictionary.unpacking());
        unpacksBy = dictionary;
      }
      int length = ByteBuffer.wrap(packed).getChar(LENGTH);
      int end = frameEnd(packed);
      byte[] record = new byte[length + packed.length - end];
      Invariant.check(
          unpacking.decompressByteArray(record, 0, length, packed, FRAME, end - FRAME) == length,
          "a record unpacks to its own length");
      System.arraycopy(packed, end, record, length, packed.length - end);
      return record;
    }

    void close() {
      packing.close();
      unpacking.close();
    }
  }

  private final AtomicReferenceArray<@Nullable Coder> idle =
      new AtomicReferenceArray<>(CODERS * SLOT_SPACING);
  private final AtomicReferenceArray<@Nullable Dictionary> dictionaries =
      new AtomicReferenceArray<>(MAX_NUMBER + 1);
  private volatile @Nullable Dictionary newest;
  private volatile boolean closed;

  /** In the order of their numbers. */
  void add(Dictionary dictionary) {
    dictionaries.set(dictionary.number, dictionary);
    newest = dictionary;
  }

  @Nullable Dictionary newest() {
    return newest;
  }

  /** Goes over to a new dictionary, unless the records teach too little that is new. */
  synchronized void learn(List<byte[]> records) {
    Dictionary known = newest;
    int number = known == null ? 1 : known.number + 1;
    List<byte[]> samples = new ArrayList<>(records);
    samples.removeIf(record -> record.length > MAX_RECORD_BYTES);
    // There may be room for only the first.
    Collections.shuffle(samples, new Random(0));
    if (number > MAX_NUMBER || samples.size() < MIN_SAMPLES) {
      return;
    }
    ZstdDictTrainer trainer = new ZstdDictTrainer(MAX_SAMPLE_BYTES, DICTIONARY_BYTES, LEVEL);
    List<byte[]> trial = new ArrayList<>();
    List<byte[]> lessons = new ArrayList<>();
    for (int i = 0, bytes = 0; i < samples.size() && bytes < MAX_SAMPLE_BYTES; i++) {
      (i % SAMPLES_A_TRIAL == 0 ? trial : lessons).add(samples.get(i));
      bytes += samples.get(i).length;
    }
    SharedText.of(lessons).forEach(trainer::addSample);
    try {
      Dictionary learnt = new Dictionary(number, trainer.trainSamples());
      if (known == null || packedBytes(trial, learnt) < WORTH_REPLACING * packedBytes(trial, known)) {
        add(learnt);
      }
    } catch (ZstdException e) {
      System.getLogger("dev.ratchet.directory")
          .log(System.Logger.Level.INFO, "found no way to compress entries: " + e.getMessage());
    }
  }

  private long packedBytes(List<byte[]> records, Dictionary dictionary) {
    return records.stream().mapToLong(record -> pack(record, dictionary).length).sum();
  }

  /** Something from which {@link #unpack} makes the record, and often the record itself. */
  byte[] pack(byte[] record) {
    return newest instanceof Dictionary dictionary ? pack(record, dictionary) : asIs(record);
  }

  byte[] pack(byte[] record, Dictionary dictionary) {
    if (record.length > MAX_RECORD_BYTES) {
      return asIs(record);
    }
    Coder coder = take();
    try {
      return coder.pack(record, dictionary);
    } finally {
      giveBack(coder);
    }
  }

  /** The form that is no work to unpack. */
  static byte[] asIs(byte[] record) {
    return hasHeader(record) ? Keys.join(new byte[NUMBER + 1], record) : record;
  }

  /** Bytes without one are the record itself. */
  static boolean hasHeader(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == 0;
  }

  /** The length of the record, if these bytes are one frame with nothing after it, or else 0. */
  static int lengthIfWhole(byte[] bytes) {
    return hasHeader(bytes) && bytes[NUMBER] != 0 && frameEnd(bytes) == bytes.length
        ? ByteBuffer.wrap(bytes).getChar(LENGTH)
        : 0;
  }

  private static int frameEnd(byte[] packed) {
    return FRAME + ByteBuffer.wrap(packed).getChar(FRAME_LENGTH);
  }

  byte[] unpack(byte[] packed) {
    if (!hasHeader(packed)) {
      return packed;
    } else if (packed[NUMBER] == 0) {
      return Arrays.copyOfRange(packed, NUMBER + 1, packed.length);
    }
    Dictionary dictionary = dictionaries.get(Byte.toUnsignedInt(packed[NUMBER]));
    if (dictionary == null) {
      throw new IllegalStateException("a record was stored before its dictionary");
    }
    Coder coder = take();
    try {
      return coder.unpack(packed, dictionary);
    } finally {
      giveBack(coder);
    }
  }

  private Coder take() {
    return idle.getAndSet(slot(), null) instanceof Coder coder ? coder : new Coder();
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
