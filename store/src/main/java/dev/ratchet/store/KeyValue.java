package dev.ratchet.store;

/** Where a scan stands. It holds only until the scan goes on. */
public interface KeyValue {
  /** Looks at one key, and says whether to go on. */
  interface Visitor {
    boolean visit(KeyValue at);
  }

  byte[] key();

  byte[] value();

  /** Copies as much of the key as fits, and returns its whole length. */
  default int key(byte[] into) {
    byte[] key = key();
    System.arraycopy(key, 0, into, 0, Math.min(key.length, into.length));
    return key.length;
  }
}
