package dev.ratchet.server;

import java.io.IOException;

/** A full or a read-only server, as the command that started it sees it. */
public interface ServerProcess extends AutoCloseable {
  /** Returns after {@link #close}, or throws what made the server give up. */
  void awaitEnd() throws IOException;

  /** Stops cleanly, and waits for it. */
  @Override
  void close();
}
