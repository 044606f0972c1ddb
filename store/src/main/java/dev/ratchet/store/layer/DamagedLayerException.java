package dev.ratchet.store.layer;

import java.io.IOException;
import java.nio.file.Path;

/** A layer's file cannot be read, or is not as it was written. */
public final class DamagedLayerException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedLayerException(Path file, Throwable cause) {
    super("the layer " + file + " is damaged: " + cause.getMessage(), cause);
  }
}
