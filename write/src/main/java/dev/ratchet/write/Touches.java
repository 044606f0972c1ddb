package dev.ratchet.write;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Which recent changes touched what, and which connection of this server sent each. What it has had
 * to forget counts as having touched everything.
 */
final class Touches {
  private static final int KEYS_KEPT = 1 << 16;

  /**
   * The last change, the last that came from anywhere else, and the last of another server.
   *
   * @param connection null for a change that no client of this server sent
   */
  private record Touch(long usn, @Nullable Object connection, long othersUsn, long foreignUsn) {
    static final Touch NONE = by(null, 0);

    static Touch by(@Nullable Object connection, long usn) {
      return new Touch(usn, connection, 0, connection == null ? usn : 0);
    }

    long lastUsnNotFrom(@Nullable Object asker) {
      return connection != null && connection.equals(asker) ? othersUsn : usn;
    }

    Touch and(Touch other) {
      return usn < other.usn
          ? other.and(this)
          : new Touch(
              usn,
              connection,
              Math.max(othersUsn, other.lastUsnNotFrom(connection)),
              Math.max(foreignUsn, other.foreignUsn));
    }
  }

  /** The least recently touched come first. */
  private final SequencedMap<ReadKey, Touch> touches = new LinkedHashMap<>();

  private Touch forgotten = Touch.NONE;

  void add(ReadKey key, long usn, @Nullable Object connection) {
    Touch touch = Touch.by(connection, usn);
    touches.putLast(key, touch.and(touches.getOrDefault(key, Touch.NONE)));
    if (touches.size() > KEYS_KEPT) {
      forgotten = forgotten.and(touches.pollFirstEntry().getValue());
    }
  }

  void addEverything(long usn, @Nullable Object connection) {
    forgotten = forgotten.and(Touch.by(connection, usn));
  }

  /** Whether another server's change after the USN may have touched the key. */
  boolean byOtherServersSince(ReadKey key, long usn) {
    return forgotten.and(touches.getOrDefault(key, Touch.NONE)).foreignUsn > usn;
  }

  /** Whether a change after the USN that is not from that connection may have touched the key. */
  boolean byOthersSince(ReadKey key, long usn, Object connection) {
    return forgotten.lastUsnNotFrom(connection) > usn
        || touches.getOrDefault(key, Touch.NONE).lastUsnNotFrom(connection) > usn;
  }
}
