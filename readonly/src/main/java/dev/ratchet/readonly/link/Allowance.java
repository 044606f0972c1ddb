package dev.ratchet.readonly.link;

import java.util.concurrent.Semaphore;

/** What all the links of one enrolment may take of their source together. Any thread. */
public final class Allowance {
  static final int MOST_BYTES = 128 << 20;
  private static final int MOST_LINKS = 512;

  /** For requests that are arriving or under way, and for answers that have yet to leave. */
  final Semaphore bytes = new Semaphore(MOST_BYTES);

  final Semaphore links = new Semaphore(MOST_LINKS);
}
