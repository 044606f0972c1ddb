package dev.ratchet.directory.load;

import dev.ratchet.directory.storage.Database;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.model.ByteWriter;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Folds the keys of one index that differ only in their IDs into a first key and the steps to the
 * later IDs, so that a value that many entries share is sorted once. It remembers only recent
 * values, and one that returns starts a new list. IDs must not descend.
 */
@SuppressWarnings("BadInstanceof")
final class Terms {
  private static final int SLOT_BITS = 12;

  private final BiConsumer<byte[], byte[]> lists;
  private final byte[] @Nullable [] firstKeys = new byte[1 << SLOT_BITS][];
  private final int[] hashes = new int[1 << SLOT_BITS];
  private final long[] lastIds = new long[1 << SLOT_BITS];
  private final @Nullable ByteWriter[] steps = new ByteWriter[1 << SLOT_BITS];

  /** {@code lists} takes each first key with its steps, as varints. */
  Terms(BiConsumer<byte[], byte[]> lists) {
    this.lists = lists;
  }

  void add(byte[] key, long id) {
    int length = key.length - Long.BYTES;
    int hash = 0;
    for (int i = Keys.INDEX_NUMBER_BYTES; i < length; i++) {
      hash = 31 * hash + key[i];
    }
    int slot = (hash * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
    if (hashes[slot] != hash
        || !(firstKeys[slot] instanceof byte[] first)
        || !Arrays.equals(key, 0, length, first, 0, first.length - Long.BYTES)) {
      drain(slot);
      firstKeys[slot] = key;
      hashes[slot] = hash;
    } else if (id != lastIds[slot]) {
      ByteWriter list = steps[slot];
      if (list == null) {
        list = new ByteWriter();
        steps[slot] = list;
      }
      list.varLong(id - lastIds[slot]);
    }
    lastIds[slot] = id;
  }

  void drain() {
    for (int slot = 0; slot < firstKeys.length; slot++) {
      drain(slot);
    }
  }

  private void drain(int slot) {
    if (firstKeys[slot] instanceof byte[] first) {
      lists.accept(first, steps[slot] instanceof ByteWriter list ? list.toArray() : Database.NONE);
      firstKeys[slot] = null;
      steps[slot] = null;
    }
  }
}
