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
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A connection that carries files one way, for threads that may block. The receiver returns credit
 * for each piece, so a slow disk stops the sender, and a WAN's queue stays short.
 *
 * <p>The receiver may add {@link Lanes}. From then on the pieces take those, each with its place
 * among all frames, and the credit names that place. One window covers them all.
 */
public final class FileLink implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** A seed's first message waits for a checkpoint. */
  private static final Duration MESSAGE_PATIENCE = Duration.ofSeconds(60);

  private static final int LOCAL_PIECE_BYTES = 256 << 10;
  private static final int WAN_PIECE_BYTES = 64 << 10;

  /** Keeps 1 Gbit/s busy while a thread at either end waits a quarter of a second. */
  private static final int LOCAL_WINDOW_BYTES = 32 << 20;

  /**
   * A line's queue delays every piece, and a thread that waits for a core only some. So the WAN's
   * window goes by the quickest piece of each such period.
   */
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A pause at either end makes a whole period late, or two. */
  private static final int LATE_PERIODS_A_QUEUE = 5;

  /** A lane is used for each such part of the window. TCP is slow on one that is mostly idle. */
  private static final int WINDOW_BYTES_A_LANE = 256 << 10;

  /** What one end does with a link, which is closed when it returns. */
  public interface End {
    void use(FileLink link) throws IOException, InterruptedException;
  }

  /** Takes bytes that are valid only during the call. */
  public interface Sink {
    void take(ByteBuffer bytes) throws IOException;
  }

  private record Piece(Connection way, int bytes, long sentNanos, long inFlight) {}

  final FrameQueue frames = new FrameQueue();
  final Lanes lanes = new Lanes();
  private final Consumer<Conversation> laneDialler;
  private final SequencedMap<Long, Piece> unconfirmed = new LinkedHashMap<>();
  private final Map<Connection, Integer> bytesOnEach = new HashMap<>();
  private final WanWindow wanWindow =
      new WanWindow(LATE_PERIODS_A_QUEUE, Lanes.MOST * Lanes.BYTES_EACH);
  private long sentFrames;
  private long inFlight;
  private long periodEndsNanos = System.nanoTime();
  private long leastNanos = Long.MAX_VALUE;
  private long mostInFlight;

  FileLink(Consumer<Conversation> laneDialler) {
    this.laneDialler = laneDialler;
  }

  /** The newest format that the other end speaks. */
  public int peerFormat() throws IOException, InterruptedException {
    return frames.awaitPeerFormat();
  }

  /**
   * For the receiver, which expects so many bytes from another site. No message may follow them.
   */
  public void addLanes(long bytes) throws IOException, InterruptedException {
    long wanted = Math.min(Lanes.MOST, bytes / Lanes.BYTES_EACH);
    for (int i = 0; i < wanted; i++) {
      laneDialler.accept(new ReceivingLane());
    }
  }

  public void send(ByteWriter message) throws IOException, InterruptedException {
    sentFrames++;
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
    Optional<Connection> lane =
        lanes.first(wanWindow.size() / WINDOW_BYTES_A_LANE).stream()
            .min(Comparator.comparing(each -> bytesOnEach.getOrDefault(each, 0)));
    Connection connection = lane.orElse(frames.awaitConnection());
    int wanted = (int) Math.min(betweenSites ? WAN_PIECE_BYTES : LOCAL_PIECE_BYTES, until - from);
    ByteBuf frame = connection.newFrame(Long.BYTES + wanted);
    try {
      if (lane.isPresent()) {
        frame.writeLong(sentFrames);
      }
      int read = frame.writeBytes(file, from, wanted);
      if (read < 0) {
        throw new EOFException("a file is shorter than it was");
      }
      sink.take(frame.nioBuffer(frame.writerIndex() - read, read));
      var _ = connection.send(frame.retain());
      inFlight += read;
      bytesOnEach.merge(connection, read, Integer::sum);
      unconfirmed.put(sentFrames++, new Piece(connection, read, System.nanoTime(), inFlight));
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

  /** Returns once the receiver has every piece, or has left: a lane's end may overtake credit. */
  public void drain() throws IOException, InterruptedException {
    while (!unconfirmed.isEmpty() && frames.awaitNext(PATIENCE)) {
      takeCredit();
    }
  }

  private void takeCredit() throws IOException, InterruptedException {
    ByteReader credit = new ByteReader(frames.take(PATIENCE));
    long place = credit.hasMore() ? credit.varLong() : unconfirmed.firstEntry().getKey();
    Piece piece = Objects.requireNonNull(unconfirmed.remove(place));
    bytesOnEach.merge(piece.way, -piece.bytes, Integer::sum);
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
    if (frames.drop()) {
      Connection connection = frames.awaitConnection();
      var _ = connection.send(connection.newFrame(0));
    }
  }

  /** Any thread. Makes the thread that uses the link fail, once it has taken what has arrived. */
  public void abort() {
    frames.ended("the transfer was called off");
  }

  /** Only for the thread that uses the link. */
  @Override
  public void close() {
    frames.close();
    lanes.close();
  }

  private final class ReceivingLane implements Conversation {
    @Override
    public void began(Connection lane, Greeting peer) {
      lanes.add(lane);
    }

    @Override
    public void frame(ByteBuf frame) {
      frames.pieceOfLane(frame);
    }

    /** A dial may fail. The sender ends the link if it loses a lane that it had. */
    @Override
    public void ended(String cause) {}
  }
}
