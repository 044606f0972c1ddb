package dev.ratchet.write;

import dev.ratchet.platform.Failures;
import dev.ratchet.store.StoreClosedException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Lets a chore go on past a group that fails, and remembers the failure until it has passed. */
final class GroupFailures {
  private final Map<Long, Throwable> byGroup = new ConcurrentHashMap<>();

  void attempt(long group, Runnable work) {
    try {
      work.run();
      clear(group);
    } catch (StoreClosedException runEnded) {
      throw runEnded;
    } catch (RuntimeException e) {
      note(group, e);
    }
  }

  void note(long group, Throwable failure) {
    byGroup.put(group, failure);
  }

  void clear(long group) {
    byGroup.remove(group);
  }

  /** Throws if the last attempt at one of these groups has failed. */
  void requireNone(Set<Long> groups) {
    byGroup.keySet().retainAll(groups);
    byGroup.forEach((group, failure) -> {
      throw new IllegalStateException(
          "the group with the ID " + group + ": " + Failures.describe(failure), failure);
    });
  }
}
