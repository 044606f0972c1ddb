package dev.ratchet.directory.published;

import dev.ratchet.store.ReadLimit;
import dev.ratchet.store.StoreClosedException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a read run between two batches of changes. The writer waits for readers only so long, and
 * then leaves them the old lock and goes on under a new one. A reader must therefore still check
 * that no batch disturbed it.
 */
public final class BatchLock {
  /** The longest that reads can delay a batch. Sign-ins may be waiting for it. */
  public static final long WRITER_PATIENCE_MILLIS = 200;

  /** How long a thread that many clients share may wait for a batch. */
  private static final long READER_PATIENCE_MILLIS = 2;

  private volatile ReadWriteLock current = new ReentrantReadWriteLock(true);

  @SuppressWarnings("ReferenceEquality")
  <T extends @Nullable Object> T read(Supplier<T> read) {
    while (true) {
      ReadWriteLock lock = current;
      if (!tryLock(lock.readLock(), READER_PATIENCE_MILLIS)) {
        ReadLimit.requireWaiting();
        continue;
      }
      try {
        if (lock == current) {
          return read.get();
        }
      } finally {
        lock.readLock().unlock();
      }
    }
  }

  /** For the one writer. */
  void write(Runnable write) {
    ReadWriteLock lock = current;
    if (!tryLock(lock.writeLock(), WRITER_PATIENCE_MILLIS)) {
      lock = new ReentrantReadWriteLock(true);
      lock.writeLock().lock();
      current = lock;
    }
    try {
      write.run();
    } finally {
      lock.writeLock().unlock();
    }
  }

  private static boolean tryLock(Lock lock, long millis) {
    try {
      return lock.tryLock() || lock.tryLock(millis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StoreClosedException();
    }
  }
}
