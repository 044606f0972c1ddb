package dev.ratchet.directory;

import java.io.IOException;
import java.nio.file.Path;

/** The store's files do not fit together, as after a copy that was taken while they changed. */
public final class DamagedStoreException extends IOException {
  private static final long serialVersionUID = 1L;

  DamagedStoreException(Path directory, String reason) {
    super(
        "the entry store in "
            + directory
            + " is damaged or was copied while it changed: "
            + reason);
  }
}
