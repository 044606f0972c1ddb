package dev.ratchet.changelog;

import java.util.concurrent.CompletableFuture;

/** The change log, as any full server can read it. Safe for any thread. */
public interface LogSource {
  /** Stands for the oldest number that the log still has. */
  long OLDEST = -1;

  /**
   * Some of the records from one number to another. If the log does not reach that far, it first
   * numbers what has happened since. This server then shows all that the records tell.
   *
   * @param count the most records to give, which may be 0
   */
  CompletableFuture<Slice> read(long from, long to, int count);
}
