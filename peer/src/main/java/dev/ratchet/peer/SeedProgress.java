package dev.ratchet.peer;

/** Told of a seed copy's progress, on the copy's thread, after every chunk. */
public interface SeedProgress {
  void copied(long bytes, long totalBytes);
}
