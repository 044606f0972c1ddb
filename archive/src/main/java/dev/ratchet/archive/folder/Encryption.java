package dev.ratchet.archive.folder;

import java.io.IOException;
import java.io.OutputStream;

/** How an archive's backups and changes are written. */
public interface Encryption {
  /** Bytes that are written once. */
  interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  Content encrypted(Content plain) throws IOException;

  /** Differs whenever the keys do. It is not empty. */
  String recipients();

  /** With the keys that its files have now. */
  Encryption reread() throws IOException;
}
