package dev.ratchet.readonly.link;

import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs work that waits on a link. A server lowers the priority of the threads that carry virtual
 * ones, so those take only what a flood leaves over.
 */
public final class CallThreads {
  private static final int MOST = 512;

  private static final Executor POOL =
      new ThreadPoolExecutor(
          0,
          MOST,
          30,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("link-call").daemon().factory(),
          (task, _) -> Thread.startVirtualThread(task));

  private CallThreads() {}

  public static void start(Runnable task) {
    POOL.execute(task);
  }
}
