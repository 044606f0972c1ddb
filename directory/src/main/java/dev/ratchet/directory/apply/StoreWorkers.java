package dev.ratchet.directory.apply;

import dev.ratchet.store.StoreClosedException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads that exist only while there is a backlog. */
final class StoreWorkers implements Executor, AutoCloseable {
  private static final int IDLE_SECONDS = 5;

  private final ThreadPoolExecutor pool;

  StoreWorkers(String name, int count) {
    pool =
        new ThreadPoolExecutor(
            count,
            count,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name, 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
  }

  @Override
  public void execute(Runnable task) {
    try {
      pool.execute(task);
    } catch (RejectedExecutionException e) {
      throw new StoreClosedException();
    }
  }

  /** Closes it with one last task, unless it is closed already. */
  synchronized void closeAfter(Runnable last) {
    if (!pool.isShutdown()) {
      execute(last);
      close();
    }
  }

  @Override
  public void close() {
    pool.shutdown();
  }
}
