package dev.ratchet.store;

import java.io.IOException;

/** The store's files fail their checksums, or do not fit together. */
public final class DamagedStoreException extends IOException {
  private static final long serialVersionUID = 1L;

  public DamagedStoreException(String reason) {
    super("the entry store is damaged: " + reason);
  }
}
