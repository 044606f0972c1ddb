package dev.ratchet.simulator.world;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import java.util.HashMap;
import java.util.Map;

/**
 * When the path from one machine to another was so bad that a server could take it for a split. A
 * reset, a short cut or a short delay is none.
 */
final class Splits {
  /** With a little delay on top, that is the 400 ms for which a server waits. */
  static final long LONG_CUT = 350 * MILLISECOND;

  /** The same, there and back. */
  private static final long LONG_DELAY = 200 * MILLISECOND;

  private final Scheduler scheduler;
  private final Map<Integer, Long> cutAt = new HashMap<>();
  private final Map<Integer, Long> splitUntil = new HashMap<>();

  Splits(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void cut(int path) {
    cutAt.putIfAbsent(path, scheduler.now());
  }

  void restored(int path) {
    if (isLongCut(path)) {
      splitUntil.merge(path, scheduler.now(), Math::max);
    }
    cutAt.remove(path);
  }

  /** It fails, or is tried again only much later. */
  void dialMetCut(int path) {
    splitUntil.merge(path, scheduler.now(), Math::max);
  }

  void delayed(int path, long delay) {
    if (delay >= LONG_DELAY) {
      splitUntil.merge(path, scheduler.now() + delay, Math::max);
    }
  }

  boolean wasSplit(int path, long since) {
    return isLongCut(path) || splitUntil.getOrDefault(path, Long.MIN_VALUE) >= since;
  }

  private boolean isLongCut(int path) {
    return scheduler.now() - cutAt.getOrDefault(path, scheduler.now()) >= LONG_CUT;
  }
}
