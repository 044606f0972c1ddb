package dev.ratchet.ldap.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An event loop whose thread may make a call that takes microseconds, but cannot be given a time
 * limit. If the call hangs, a second thread runs the loop until it returns.
 *
 * <p>At most one thread is {@link #inEventLoop in the loop} at any time, and each sees all that the
 * one before it did. So what is confined to the loop needs no lock.
 */
public class LoopWithRelief extends SingleThreadIoEventLoop {
  /** How often {@link #lookForHang} is to be called. */
  public static final long LOOK_MILLIS = 50;

  private static final long NANOS_FOR_TASKS = MILLISECONDS.toNanos(100);

  /** One call outside the loop. */
  private static final class Absence {
    /** Set by whoever runs the loop next: its own thread, or a relief thread. */
    final AtomicBoolean claimed = new AtomicBoolean();

    final CompletableFuture<Void> handedBack = new CompletableFuture<>();
    volatile @Nullable Thread relief;

    /** Confined to the loop. */
    boolean over;
  }

  private volatile @Nullable Absence absence;
  private @Nullable Absence lastSeen;

  LoopWithRelief(IoEventLoopGroup parent, Executor executor, IoHandlerFactory io) {
    super(parent, executor, io);
  }

  @Override
  public final boolean inEventLoop(Thread thread) {
    return absence instanceof Absence away ? thread.equals(away.relief) : super.inEventLoop(thread);
  }

  /**
   * Only for the end of a turn, and the call must touch nothing of the loop's.
   *
   * @return empty if a relief thread has run the loop meanwhile, or is the caller and so made no
   *     call
   */
  final <T> Optional<T> stepOutFor(Supplier<T> call) {
    if (absence != null) {
      return Optional.empty();
    }
    Absence away = new Absence();
    absence = away;
    T result;
    try {
      result = call.get();
    } finally {
      if (away.claimed.getAndSet(true)) {
        execute(() -> away.over = true);
        away.handedBack.join();
      }
      absence = null;
    }
    return away.over ? Optional.empty() : Optional.of(result);
  }

  /** Starts a relief thread if one call has lasted since the last look. For one thread. */
  public final void lookForHang() {
    Absence away = absence;
    if (away != null && away.equals(lastSeen) && !away.claimed.getAndSet(true)) {
      Thread.ofPlatform().name("ldap-relief").daemon().start(() -> relieve(away));
    }
    lastSeen = away;
  }

  private void relieve(Absence away) {
    away.relief = Thread.currentThread();
    try {
      while (!away.over) {
        runIo();
        runAllTasks(NANOS_FOR_TASKS);
      }
    } finally {
      away.handedBack.complete(null);
    }
  }
}
