package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A layer's sorted keys of one name, with their values. For any thread. */
public final class Section {
  private final BlockInput file;
  private final List<KeyPart> parts = new ArrayList<>(0);
  private final long keys;

  Section(BlockInput file, ByteReader footer) {
    this.file = file;
    while (footer.flag()) {
      parts.add(KeyPart.read(file, footer));
    }
    keys = footer.varLong();
  }

  public long keys() {
    return keys;
  }

  /** False only if no key was written with these bytes as its filtered start. It reads no page. */
  public boolean mayHold(byte[] key, int from, int to) {
    long hash = Hashes.of(key, from, to);
    try {
      for (int first = partBefore(key, from, to), part = first; part < parts.size(); part++) {
        byte[] start = parts.get(part).firstKey();
        if (part > first
            && !Arrays.equals(start, 0, Math.min(start.length, to - from), key, from, to)) {
          return false;
        } else if (BloomFilter.mayHold(parts.get(part).filter().get(), hash)) {
          return true;
        }
      }
      return false;
    } catch (RuntimeException e) {
      throw file.damaged(e);
    }
  }

  void loadDirectories() {
    for (KeyPart part : parts) {
      part.filter().get();
      part.directory().get();
    }
  }

  /** The keys from this one on. */
  public KeyCursor from(byte[] key) {
    return new KeyCursor(file, parts.subList(partBefore(key, 0, key.length), parts.size()), key);
  }

  /** The highest key that is lower than this one. */
  public byte @Nullable [] lastBefore(byte[] key) {
    return from(key).lastBeforeStart();
  }

  private int partBefore(byte[] key, int from, int to) {
    return Bisection.last(
        parts.size(),
        part -> {
          byte[] first = parts.get(part).firstKey();
          return Arrays.compareUnsigned(first, 0, first.length, key, from, to) < 0;
        });
  }
}
