package dev.ratchet.peer;

import java.util.ArrayList;
import java.util.List;

/**
 * The further connections of one {@link FileLink}. Linux lets a connection have only 2 to 3 MB in
 * flight, and 1 Gbit/s over 40 ms holds 5. Safe on any thread.
 */
final class Lanes {
  static final int MOST = 16;

  /** What Linux's default buffers let each carry at once. */
  static final int BYTES_EACH = 5 << 19;

  private final List<Connection> open = new ArrayList<>();
  private boolean closed;

  synchronized void add(Connection lane) {
    if (closed) {
      lane.close();
    } else {
      open.add(lane);
    }
  }

  /** At most so many, in the order in which they came. */
  synchronized List<Connection> first(long count) {
    return List.copyOf(open.subList(0, (int) Math.min(count, open.size())));
  }

  synchronized void close() {
    closed = true;
    open.forEach(Connection::close);
  }
}
