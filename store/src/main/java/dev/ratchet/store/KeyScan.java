package dev.ratchet.store;

import java.util.function.Predicate;

/** Keys in ascending order. It starts before the first. */
interface KeyScan extends KeyValue {
  boolean next();

  /** Of a row, before its value is read. False only if it has no attribute with such a name. */
  default boolean mayHave(Predicate<byte[]> attribute) {
    return true;
  }

  static KeyScan ofPostings(byte[] term, long[] sortedIds) {
    return new KeyScan() {
      private int at = -1;

      @Override
      public boolean next() {
        return ++at < sortedIds.length;
      }

      @Override
      public byte[] key() {
        return Keys.posting(term, sortedIds[at]);
      }

      @Override
      public byte[] value() {
        return Database.NONE;
      }
    };
  }

  /** The same keys, each after a prefix. */
  default KeyScan under(byte[] prefix) {
    KeyScan inner = this;
    return new KeyScan() {
      @Override
      public boolean next() {
        return inner.next();
      }

      @Override
      public byte[] key() {
        return Keys.join(prefix, inner.key());
      }

      @Override
      public byte[] value() {
        return inner.value();
      }
    };
  }
}
