package dev.ratchet.ldap.connection;

import java.util.ArrayDeque;

/**
 * Tells when the server could first have read each of a connection's requests, which may then have
 * lain in the inbox or in the socket behind others. Confined to the network thread.
 */
final class InputDates {
  /** Beyond that, input gets the date of what came before it. */
  private static final int MOST_MARKS = 1024;

  /** The input before that position was there at that time. */
  private record Mark(long end, long nanos) {}

  private final ArrayDeque<Mark> marks = new ArrayDeque<>(1);
  private long readBytes;

  void read(int bytes) {
    readBytes += bytes;
  }

  /** All that has been read was there at that time. So much of it has yet to be taken. */
  void arrivedBy(long nanos, int untakenBytes) {
    forgetAllBut(untakenBytes);
    mark(readBytes, nanos);
  }

  /**
   * So much more is in the socket. Encrypted bytes turn out fewer, so earlier marks may overshoot.
   */
  void unread(int bytes, long nanos) {
    long end = readBytes + bytes;
    long first = nanos;
    while (!marks.isEmpty() && marks.getLast().end > end) {
      first = marks.removeLast().nanos;
    }
    mark(end, first);
  }

  private void mark(long end, long nanos) {
    Mark last = marks.peekLast();
    if (last == null) {
      marks.add(new Mark(end, nanos));
    } else if (end > last.end) {
      boolean joins = nanos - last.nanos <= 0 || marks.size() == MOST_MARKS;
      marks.add(new Mark(end, joins ? marks.removeLast().nanos : nanos));
    }
  }

  /** The date of the request that begins so far before the end of what has been read. */
  long ofRequestAt(int bytesBack) {
    forgetAllBut(bytesBack);
    return marks.element().nanos;
  }

  private void forgetAllBut(int lastBytes) {
    while (marks.size() > 1 && marks.element().end <= readBytes - lastBytes) {
      marks.remove();
    }
  }

  /** Whether input has a date that has not been read yet. */
  boolean expectsMore() {
    return !marks.isEmpty() && marks.getLast().end > readBytes;
  }
}
