package dev.ratchet.store.layer;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Passes over a section's keys in order. For one thread. */
public final class KeyCursor {
  private final BlockInput file;
  private final BlockInput.Window window;
  private final List<KeyPart> parts;
  private final ByteWriter key = new ByteWriter();
  private final ByteWriter value = new ByteWriter(16);
  private @Nullable Extent largeValue;

  /** Null once it has been reached. */
  private byte @Nullable [] from;

  private int part = -1;
  private @Nullable KeyDirectory directory;
  private int page;
  private int keysLeft;
  private BitReader bits = new BitReader(new byte[0], 0);

  /** No part before these has a key from {@code from} on. */
  KeyCursor(BlockInput file, List<KeyPart> parts, byte[] from) {
    this.file = file;
    this.parts = parts;
    this.from = from;
    window = file.new Window();
  }

  /** Moves to the next key, which at the start is the first. */
  public boolean next() {
    while (advance()) {
      if (!isBeforeStart()) {
        from = null;
        return true;
      }
    }
    return false;
  }

  /** In place of the first {@link #next}: the last key that it would pass over. */
  byte @Nullable [] lastBeforeStart() {
    byte[] last = null;
    while (advance() && isBeforeStart()) {
      last = key();
    }
    return last;
  }

  private boolean isBeforeStart() {
    return from != null
        && Arrays.compareUnsigned(key.array(), 0, key.size(), from, 0, from.length) < 0;
  }

  public byte[] key() {
    return key.toArray();
  }

  public byte[] value() {
    try {
      return largeValue == null ? value.toArray() : file.readCompressed(largeValue);
    } catch (RuntimeException e) {
      throw file.damaged(e);
    }
  }

  private boolean advance() {
    try {
      if (keysLeft > 0) {
        decodeKey(Objects.requireNonNull(directory).tokens);
      } else if (!nextPage()) {
        return false;
      }
      decodeValue(Objects.requireNonNull(directory).tokens);
      keysLeft--;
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
      directory = parts.get(part).directory().get(from != null);
      page = from == null ? 0 : directory.pageBefore(from);
    } else {
      return false;
    }
    bits = window.page(directory.pages.get(page));
    keysLeft = directory.keys(page);
    directory.firstKey(page, key.clear());
    return true;
  }

  private void decodeKey(PartModel tokens) {
    long previousNumber = KeyTokens.lastNumber(key.array(), key.size());
    long kind = tokens.number(KeyTokens.KINDS, bits);
    int shared = (int) Objects.checkIndex(kind >>> KeyTokens.FLAG_BITS, key.size() + 1L);
    key.clear().extend(shared);
    if ((kind & KeyTokens.RISE) != 0) {
      key.unsignedByte(key.array()[shared] + (int) tokens.number(KeyTokens.rises(shared), bits));
    }
    if ((kind & KeyTokens.TEXT) != 0) {
      tokens.text(KeyTokens.texts(key.size()), bits, key);
    } else if ((kind & KeyTokens.BLOB) != 0) {
      key.raw(file.readCompressed(tokens.blob(KeyTokens.BLOBS, bits)));
    }
    if ((kind & KeyTokens.GAP) != 0) {
      key.fixed64(previousNumber + tokens.number(KeyTokens.GAPS, bits));
    } else if ((kind & KeyTokens.NUMBER) != 0) {
      key.fixed64(tokens.number(KeyTokens.NUMBERS, bits));
    }
  }

  private void decodeValue(PartModel tokens) {
    value.clear();
    largeValue = null;
    switch ((int) tokens.number(KeyTokens.VALUE_KINDS, bits)) {
      case KeyTokens.NO_VALUE -> {}
      case KeyTokens.TEXT_VALUE -> tokens.text(KeyTokens.VALUES, bits, value);
      case KeyTokens.BLOB_VALUE -> largeValue = tokens.blob(KeyTokens.BLOBS, bits);
      case KeyTokens.LIST_VALUE -> decodeList(tokens, 0);
      case KeyTokens.RANGE_LIST_VALUE ->
          decodeList(tokens, KeyTokens.lastNumber(key.array(), key.size()) << KeyTokens.RANGE_BITS);
      default -> throw new MalformedException("unknown kind of value");
    }
  }

  private void decodeList(PartModel tokens, long base) {
    int length =
        (int)
            Objects.checkIndex(
                tokens.number(KeyTokens.LIST_LENGTHS, bits), KeyTokens.MAX_LIST_LENGTH + 1L);
    value.varLong(length).varLong(base + tokens.number(KeyTokens.LIST_STARTS, bits));
    for (int i = 1, column = KeyTokens.listGaps(length); i < length; i++) {
      value.varLong(tokens.number(column, bits));
    }
  }
}
