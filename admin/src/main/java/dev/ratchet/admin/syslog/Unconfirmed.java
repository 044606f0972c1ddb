package dev.ratchet.admin.syslog;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * What the collector has read, and may not have stored yet. A line counts as stored some seconds
 * later. If the collector is lost, and its queue with it, it must also have read a megabyte more.
 */
final class Unconfirmed {
  private static final long NANOS = Duration.ofSeconds(10).toNanos();
  private static final long BUFFERED_BYTES = 1 << 20;

  private record Sent(Bookmark end, long bytes, long nanos) {}

  /** The first is old enough by both measures. */
  private final List<Sent> sent = new ArrayList<>();

  Unconfirmed(Bookmark start, long nowNanos) {
    sent.add(new Sent(start, 0, nowNanos - NANOS));
  }

  void add(Bookmark end, long bytes, long nowNanos) {
    long total = sent.getLast().bytes + bytes;
    sent.add(new Sent(end, total, nowNanos));
    while (total - sent.get(1).bytes >= BUFFERED_BYTES && nowNanos - sent.get(1).nanos >= NANOS) {
      sent.removeFirst();
    }
  }

  Bookmark end() {
    return sent.getLast().end;
  }

  /** Where to go on if this server closes the connection now. */
  Bookmark afterClose(long nowNanos) {
    return sent.reversed().stream()
        .filter(each -> nowNanos - each.nanos >= NANOS)
        .findFirst()
        .orElseThrow()
        .end;
  }

  /** Where to go on if the connection breaks now. */
  Bookmark afterBreak() {
    return sent.getFirst().end;
  }
}
