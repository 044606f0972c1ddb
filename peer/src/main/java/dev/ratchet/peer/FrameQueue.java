package dev.ratchet.peer;

import dev.ratchet.model.ByteWriter;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hands a link's frames to a thread that may block, in the order in which they were sent. The
 * sender's credit bounds how many wait.
 */
final class FrameQueue implements Conversation {
  /** The lanes' pieces get credit as they arrive, until so many wait that have it. */
  static final int MOST_CREDITED = 512;

  /** By their place among all that the other end has sent. */
  private final Map<Long, Frame> queued = new HashMap<>();

  private final Deque<Long> owedCredit = new ArrayDeque<>();
  private long next;
  private long unnumbered;
  private int peerFormat;
  private @Nullable Connection connection;
  private @Nullable String endCause;

  /**
   * A view taken on the event loop. The reader must not go through the Netty buffer: its slices
   * share one cursor with the buffer that the event loop is still filling.
   */
  private record Frame(ByteBuffer bytes, ByteBuf owner) {}

  @Override
  public synchronized void began(Connection opened, Greeting peer) {
    connection = opened;
    peerFormat = peer.newestFormat();
    if (endCause != null) {
      opened.close();
    }
    notifyAll();
  }

  /** The first connection's frames come before any lane's. */
  @Override
  public synchronized void frame(ByteBuf frame) {
    add(unnumbered++, frame);
  }

  synchronized void pieceOfLane(ByteBuf frame) {
    long place = frame.readLong();
    add(place, frame);
    owedCredit.add(place);
    giveCredit();
  }

  private void add(long place, ByteBuf frame) {
    if (endCause == null) {
      queued.put(place, new Frame(frame.nioBuffer(), frame.retain()));
      if (place == next) {
        notifyAll();
      }
    }
  }

  private void giveCredit() {
    while (connection != null
        && !owedCredit.isEmpty()
        && queued.size() - owedCredit.size() < MOST_CREDITED) {
      var _ = connection.send(new ByteWriter().varLong(owedCredit.remove()));
    }
  }

  @Override
  public synchronized void ended(String cause) {
    endCause = cause;
    notifyAll();
  }

  /** A dial ends within seconds, one way or the other. */
  synchronized Connection awaitConnection() throws IOException, InterruptedException {
    while (connection == null) {
      if (endCause != null) {
        throw new IOException(endCause);
      }
      wait();
    }
    return connection;
  }

  synchronized int awaitPeerFormat() throws IOException, InterruptedException {
    awaitConnection();
    return peerFormat;
  }

  /** The next frame, which is valid until {@link #drop} or {@link #close}. */
  synchronized ByteBuffer peek(Duration patience) throws IOException, InterruptedException {
    if (!awaitNext(patience)) {
      throw new IOException(endCause);
    }
    return Objects.requireNonNull(queued.get(next)).bytes();
  }

  /** False if the link has ended without it. */
  synchronized boolean awaitNext(Duration patience) throws IOException, InterruptedException {
    Connection from = awaitConnection();
    long deadline = System.nanoTime() + patience.toNanos();
    while (!queued.containsKey(next) && endCause == null) {
      long left = deadline - System.nanoTime();
      if (left <= 0) {
        throw new IOException(from.peer() + " stopped sending");
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    return queued.containsKey(next);
  }

  /** Returns whether the frame came on the first connection. */
  synchronized boolean drop() {
    Objects.requireNonNull(queued.remove(next)).owner().release();
    giveCredit();
    return next++ < unnumbered;
  }

  synchronized byte[] take(Duration patience) throws IOException, InterruptedException {
    ByteBuffer frame = peek(patience);
    byte[] bytes = new byte[frame.remaining()];
    frame.get(bytes);
    drop();
    return bytes;
  }

  synchronized void close() {
    ended("the connection closed");
    queued.values().forEach(frame -> frame.owner().release());
    queued.clear();
    if (connection != null) {
      connection.close();
    }
  }
}
