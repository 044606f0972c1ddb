package dev.ratchet.peer;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Hands a connection's frames to a thread that may block. While many wait, it reads no more. */
final class FrameQueue implements Conversation {
  private static final int MAX_QUEUED = 32;
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  private final Deque<Frame> queued = new ArrayDeque<>();
  private long queuedBytes;
  private int peerFormat;
  private @Nullable Connection connection;
  private @Nullable String endCause;

  /**
   * A view taken on the event loop. The reader must not go through the Netty buffer: its slices
   * share one cursor with the buffer that the event loop is still filling.
   */
  private record Frame(ByteBuffer bytes, ByteBuf owner, int length) {}

  @Override
  public synchronized void began(Connection opened, Greeting peer) {
    connection = opened;
    peerFormat = peer.newestFormat();
    if (endCause != null) {
      opened.close();
    }
    notifyAll();
  }

  @Override
  public synchronized void frame(ByteBuf frame) {
    if (connection != null && endCause == null) {
      queued.add(new Frame(frame.nioBuffer(), frame.retain(), frame.readableBytes()));
      queuedBytes += frame.readableBytes();
      if (queued.size() >= MAX_QUEUED || queuedBytes > MAX_QUEUED_BYTES) {
        connection.channel().config().setAutoRead(false);
      }
      notifyAll();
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

  /** The oldest frame, which is valid until {@link #drop} or {@link #close}. */
  synchronized ByteBuffer peek(Duration patience) throws IOException, InterruptedException {
    Connection from = awaitConnection();
    long deadline = System.nanoTime() + patience.toNanos();
    while (queued.isEmpty()) {
      long left = deadline - System.nanoTime();
      if (endCause != null || left <= 0) {
        throw new IOException(endCause != null ? endCause : from.peer() + " stopped sending");
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    return queued.element().bytes();
  }

  synchronized void drop() {
    Frame taken = queued.remove();
    taken.owner().release();
    queuedBytes -= taken.length();
    if (connection != null
        && queued.size() <= MAX_QUEUED / 2
        && queuedBytes <= MAX_QUEUED_BYTES / 2) {
      connection.channel().config().setAutoRead(true);
    }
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
    queued.forEach(frame -> frame.owner().release());
    queued.clear();
    if (connection != null) {
      connection.close();
    }
  }
}
