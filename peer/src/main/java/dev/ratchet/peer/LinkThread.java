package dev.ratchet.peer;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Which thread carries one link: the {@link LinkLoop}, or for a while after a large message the
 * loop that opened it, so that a backlog holds up no turn of the replica. Writes keep their order
 * through a move. For the replica's thread, apart from {@link #carried}.
 */
@SuppressWarnings({
  "FutureReturnValueIgnored",
  "ReferenceEquality"
}) // A failure closes the channel.
final class LinkThread {
  /** It takes about as long to pack, seal and send as a turn takes. */
  private static final int LARGE_BYTES = 64 << 10;

  private static final long BUSY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Channel channel;
  private final EventLoop opener;
  private volatile long busyUntilNanos = System.nanoTime();
  private EventLoop current;
  private boolean moving;

  /** The writes that came during a move. */
  private List<Runnable> held = new ArrayList<>();

  LinkThread(Channel channel) {
    this.channel = channel;
    opener = channel.eventLoop();
    current = opener;
  }

  /** Takes note of a burst or a frame, in either direction. */
  void carried(long bytes) {
    if (bytes >= LARGE_BYTES) {
      busyUntilNanos = System.nanoTime() + BUSY_NANOS;
    }
  }

  /** Before the replica has a loop of its own. */
  void write(Runnable write) {
    opener.execute(write);
  }

  void write(Runnable write, EventLoop own) {
    EventLoop wanted = System.nanoTime() - busyUntilNanos < 0 ? opener : own;
    if (!moving && current != wanted) {
      moving = true;
      current.execute(() -> move(wanted, () -> own.execute(() -> arrived(wanted, own))));
    }
    if (moving) {
      held.add(write);
    } else {
      current.execute(write);
    }
  }

  /** On the loop that it leaves, which first sends all that it has been given. */
  private void move(EventLoop to, Runnable then) {
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(sent -> {
          if (sent.isSuccess()) {
            channel
                .deregister()
                .addListener(_ -> to.register(channel).addListener(_ -> then.run()));
          }
        });
  }

  private void arrived(EventLoop at, EventLoop own) {
    current = at;
    moving = false;
    List<Runnable> waiting = held;
    held = new ArrayList<>();
    waiting.forEach(write -> write(write, own));
  }
}
