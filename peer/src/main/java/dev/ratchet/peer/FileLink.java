package dev.ratchet.peer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.link.WanWindow;
import io.netty.buffer.ByteBuf;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * A connection that carries files one way, for threads that may block. The receiver returns credit
 * for each piece that it has taken, so a slow disk stops the sender, and a WAN's queue stays short.
 */
public final class FileLink implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** A seed's first message waits for a checkpoint. */
  private static final Duration MESSAGE_PATIENCE = Duration.ofSeconds(60);

  private static final int LOCAL_PIECE_BYTES = 256 << 10;
  private static final int WAN_PIECE_BYTES = 64 << 10;

  /** Keeps 1 Gbit/s busy while a thread at either end waits 30 ms for a core. */
  private static final int LOCAL_WINDOW_BYTES = 4 << 20;

  /**
   * A line's queue delays every piece, and a thread that waits for a core only some. So the WAN's
   * window goes by the quickest piece of each such period.
   */
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A pause at either end makes a whole period late, or two. */
  private static final int LATE_PERIODS_A_QUEUE = 5;

  /** What one end does with a link, which is closed when it returns. */
  public interface End {
    void use(FileLink link) throws IOException, InterruptedException;
  }

  /** Takes bytes that are valid only during the call. */
  public interface Sink {
    void take(ByteBuffer bytes) throws IOException;
  }

  private record Piece(int bytes, long sentNanos, long inFlight) {}

  final FrameQueue frames = new FrameQueue();
  private final Deque<Piece> unconfirmed = new ArrayDeque<>();
  private final WanWindow wanWindow = new WanWindow(LATE_PERIODS_A_QUEUE);
  private long inFlight;
  private long periodEndsNanos = System.nanoTime();
  private long leastNanos = Long.MAX_VALUE;
  private long mostInFlight;

  /** The newest format that the other end speaks. */
  public int peerFormat() throws IOException, InterruptedException {
    return frames.awaitPeerFormat();
  }

  public void send(ByteWriter message) throws IOException, InterruptedException {
    var _ = frames.awaitConnection().send(message).await(PATIENCE.toMillis());
  }

  public ByteReader receive() throws IOException, InterruptedException {
    return new ByteReader(frames.take(MESSAGE_PATIENCE));
  }

  /**
   * Sends the next piece of a file, up to a place, and shows it to the sink. Returns its length.
   */
  public int sendPiece(FileChannel file, long from, long until, boolean betweenSites, Sink sink)
      throws IOException, InterruptedException {
    awaitCredit(betweenSites);
    Connection connection = frames.awaitConnection();
    int wanted = (int) Math.min(betweenSites ? WAN_PIECE_BYTES : LOCAL_PIECE_BYTES, until - from);
    ByteBuf frame = connection.newFrame(wanted);
    try {
      int read = frame.writeBytes(file, from, wanted);
      if (read < 0) {
        throw new EOFException("a file is shorter than it was");
      }
      sink.take(frame.nioBuffer(frame.writerIndex() - read, read));
      var _ = connection.send(frame.retain());
      inFlight += read;
      unconfirmed.add(new Piece(read, System.nanoTime(), inFlight));
      return read;
    } finally {
      frame.release();
    }
  }

  /** Returns once the next piece need not wait for the receiver. */
  public void awaitCredit(boolean betweenSites) throws IOException, InterruptedException {
    while (inFlight >= (betweenSites ? wanWindow.size() : LOCAL_WINDOW_BYTES)) {
      takeCredit();
    }
  }

  /** Returns once the receiver has taken every piece. */
  public void drain() throws IOException, InterruptedException {
    while (!unconfirmed.isEmpty()) {
      takeCredit();
    }
  }

  private void takeCredit() throws IOException, InterruptedException {
    frames.take(PATIENCE);
    Piece piece = unconfirmed.remove();
    inFlight -= piece.bytes;
    long now = System.nanoTime();
    leastNanos = Math.min(leastNanos, now - piece.sentNanos);
    mostInFlight = Math.max(mostInFlight, piece.inFlight);
    if (now - periodEndsNanos >= 0) {
      wanWindow.timed(TimeUnit.NANOSECONDS.toMillis(leastNanos), mostInFlight);
      periodEndsNanos = now + Math.max(PERIOD_NANOS, leastNanos);
      leastNanos = Long.MAX_VALUE;
      mostInFlight = 0;
    }
  }

  public void receivePiece(Sink sink) throws IOException, InterruptedException {
    sink.take(frames.peek(PATIENCE));
    frames.drop();
    Connection connection = frames.awaitConnection();
    var _ = connection.send(connection.newFrame(0));
  }

  /** Any thread. Makes the thread that uses the link fail, once it has taken what has arrived. */
  public void abort() {
    frames.ended("the transfer was called off");
  }

  /** Only for the thread that uses the link. */
  @Override
  public void close() {
    frames.close();
  }
}
