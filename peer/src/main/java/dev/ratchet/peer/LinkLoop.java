package dev.ratchet.peer;

import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Lets the replica's own thread read and write its links. A small message costs less than waking a
 * thread for it does, and a hand-over each way would do that twice. Only {@link #wake} is for other
 * threads.
 */
public final class LinkLoop {
  private final ManualIoEventLoop loop;

  LinkLoop(BooleanSupplier mayWait) {
    loop =
        new ManualIoEventLoop(Thread.currentThread(), EpollIoHandler.newFactory()) {
          @Override
          protected boolean canBlock() {
            return mayWait.getAsBoolean();
          }
        };
  }

  /** Writes what has been flushed. */
  public void write() {
    loop.runNonBlockingTasks(0);
  }

  /** Reads what has come, and waits up to that long for it. It may return sooner. */
  public void read(long waitNanos) {
    // To Netty, 0 means for ever.
    loop.run(waitNanos > 0 ? waitNanos : -1);
  }

  /** Ends the wait, once its condition no longer holds. */
  public void wake() {
    loop.wakeup();
  }

  EventLoop eventLoop() {
    return loop;
  }

  /** Closes its links. */
  void close() {
    var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!loop.isTerminated()) {
      loop.runNow();
    }
  }
}
