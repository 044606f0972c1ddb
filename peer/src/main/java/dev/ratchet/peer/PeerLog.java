package dev.ratchet.peer;

import java.lang.System.Logger.Level;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Warnings about peers, each at most once a minute, since a refused peer keeps dialling. */
final class PeerLog {
  static final System.Logger LOG = System.getLogger("dev.ratchet.peer");

  private static final int MAX_WARNINGS_A_MINUTE = 100;

  private final Set<String> warned = new HashSet<>();
  private long minuteBeganNanos = System.nanoTime();

  synchronized void warn(String text) {
    if (System.nanoTime() - minuteBeganNanos > TimeUnit.MINUTES.toNanos(1)) {
      minuteBeganNanos = System.nanoTime();
      warned.clear();
    }
    if (warned.size() < MAX_WARNINGS_A_MINUTE && warned.add(text)) {
      LOG.log(Level.WARNING, text);
    }
  }
}
