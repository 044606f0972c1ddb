package dev.ratchet.server.history;

import dev.ratchet.history.History;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.store.StoreClosedException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** This server's own history, while it is one of the {@link Keepers}. Safe for any thread. */
final class Keeper implements History {
  private static final long PAUSE_NANOS = 1_000_000;

  final HistoryStore store;
  private final HistoryService.Ports run;
  private final JournalFollower tail;

  /** Fair, so that a query is not kept waiting by the background's steps. */
  private final Lock turn = new ReentrantLock(true);

  private volatile boolean failed;

  Keeper(HistoryService.Ports run, HistoryStore store) {
    this.run = run;
    this.store = store;
    tail = new JournalFollower(run, store);
  }

  /** False if all up to that USN was recorded already. */
  boolean advance(long untilUsn) {
    return writing(() -> tail.advance(untilUsn));
  }

  void compareHeads() {
    var _ =
        writing(() -> {
          tail.compareHeads();
          return true;
        });
  }

  boolean take(byte[] supplied) {
    return writing(() -> store.take(supplied));
  }

  /** Whether the store must be opened again, since its memory may be ahead of its files. */
  boolean hasFailed() {
    return failed || store.hasFailed();
  }

  private <T> T writing(Supplier<T> step) {
    turn.lock();
    try {
      if (failed) {
        throw new StoreClosedException();
      }
      return step.get();
    } catch (RuntimeException e) {
      failed = true;
      throw e;
    } finally {
      turn.unlock();
    }
  }

  /**
   * Says whether all that the server shows is recorded or known as a gap, before that reading of
   * the monotonic clock.
   */
  boolean catchUpBy(long deadlineNanos) {
    long shown = run.directory().appliedUsn();
    while (advance(shown) || !writing(tail::knowsItsHoles)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      if (!writing(tail::knowsItsHoles)) {
        // The heads are those of the journal's end, which may not show yet.
        compareHeads();
        LockSupport.parkNanos(PAUSE_NANOS);
        shown = run.directory().appliedUsn();
      }
    }
    return true;
  }

  @Override
  public void catchUp() {
    long shown = run.directory().appliedUsn();
    for (boolean more = true; more; ) {
      more = advance(shown);
    }
  }

  @Override
  public HistoryStore store() {
    return store;
  }
}
