package dev.ratchet.disk;

/** Hears from the journal's own threads. */
public interface JournalListener {
  void synced(long ticket);

  /** Nothing more will be written or reported as synced; the run must end. */
  void failed(Exception cause);
}
