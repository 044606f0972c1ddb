package dev.ratchet.changelog;

import dev.ratchet.model.RunId;
import org.jspecify.annotations.Nullable;

/** Where the {@link Cut}s are kept. All servers agree on each one, for good. */
public interface Cuts {
  /** The latest cut that this server shows, and the change that made it. */
  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  record Latest(byte[] stored, RunId origin, long usn) {
    Cut.Link link(Cut cut) {
      return new Cut.Link(cut.index(), cut.last(), origin, usn);
    }
  }

  @Nullable Latest latest();

  /** Throws {@link MissingEvents} if this server does not have it. */
  byte[] get(Cut.Link link);

  /** False unless it is known that no other cut has followed {@code previous}, and this one has. */
  boolean append(@Nullable Latest previous, byte[] stored);
}
