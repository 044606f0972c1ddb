package dev.ratchet.ldap;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that all clients together tie up in unread results, unfinished requests and sorted
 * searches. While it is short, long searches wait and stalled clients are dropped.
 */
final class ClientMemory {
  private final AtomicLong held = new AtomicLong();
  private final long budget;

  ClientMemory(long budget) {
    this.budget = budget;
  }

  void add(long bytes) {
    held.addAndGet(bytes);
  }

  boolean isShort() {
    return held.get() > budget;
  }

  boolean isExhausted() {
    return held.get() > 2 * budget;
  }
}
