package dev.ratchet.readonly.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.github.luben.zstd.Zstd;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.platform.Failures;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One connection, on which either end makes numbered calls that may overtake each other. An end
 * that hears nothing for a few seconds closes it. Safe for any thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class Link implements AutoCloseable {
  /** A source's answer to a label that it knows. TLS begins after it. */
  static final int GO_AHEAD = 2;

  static final Duration FOLLOWERS_PATIENCE = Duration.ofSeconds(3);
  private static final Duration SOURCES_PATIENCE = Duration.ofSeconds(10);
  private static final long HEARTBEAT_MILLIS = 500;

  private static final int BYTES_A_CALL = 32 << 10;

  /** Any change that a server takes fits. */
  public static final int MOST_REQUEST_BYTES = 36 << 20;

  private static final int COMPRESSED_FROM_BYTES = 1 << 10;
  private static final int ANSWER = 100;
  private static final int FAILURE = 101;
  private static final int FIRST_REFUSAL = 102;
  private static final List<Call> CALLS = List.of(Call.values());
  private static final List<Refused.Reason> REASONS = List.of(Refused.Reason.values());

  /** Answers the other end's calls, each on a thread that may block. */
  public interface Handler {
    /** Only {@link Refused} tells the caller that nothing was done. */
    byte[] answer(Link link, Call call, ByteReader request) throws IOException;
  }

  private final Channel channel;
  private final Handler handler;
  private final AtomicLong lastNumber = new AtomicLong();
  private final Map<Long, CompletableFuture<byte[]>> waiting = new ConcurrentHashMap<>();
  private final Semaphore room;
  private final boolean atSource;
  private volatile boolean leaving;
  private volatile String ending = "the connection closed";

  Link(Channel channel, SslContext tls, Allowance allowance, Handler handler) {
    room = allowance.bytes;
    this.channel = channel;
    this.handler = handler;
    atSource = tls.isServer();
    channel
        .pipeline()
        .addLast(
            tls.newHandler(channel.alloc()),
            new IdleStateHandler(0, HEARTBEAT_MILLIS, 0, MILLISECONDS),
            atSource
                ? new ChargedFrames(allowance)
                : new LengthFieldBasedFrameDecoder(
                    Integer.MAX_VALUE, 0, Integer.BYTES, 0, Integer.BYTES),
            new LengthFieldPrepender(Integer.BYTES),
            new Frames());
  }

  /** The source's end, once it has found the caller's enrolment. It releases the context. */
  public static void accept(Channel channel, SslContext tls, Allowance allowance, Handler handler) {
    channel
        .eventLoop()
        .execute(() -> {
          channel.pipeline().addLast(closeAfter(SOURCES_PATIENCE));
          channel.writeAndFlush(channel.alloc().buffer(1).writeByte(GO_AHEAD));
          var _ = new Link(channel, tls, allowance, handler);
          ReferenceCountUtil.release(tls);
        });
  }

  static ReadTimeoutHandler closeAfter(Duration silence) {
    return new ReadTimeoutHandler(silence.toMillis(), MILLISECONDS);
  }

  /** Waits for the answer. After any failure but {@link Refused} the call may have been made. */
  public ByteReader call(Call call, byte[] request, Duration limit) throws IOException {

    long number = lastNumber.incrementAndGet();
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    waiting.put(number, answer);
    try {
      if (leaving || !isOpen()) {
        throw Refused.notNow(ending);
      }
      send(CALLS.indexOf(call), number, request, /* compressed= */ false);
      return new ByteReader(Waits.on(answer, limit));
    } finally {
      waiting.remove(number);
      if (leaving) {
        closeOnceAnswered();
      }
    }
  }

  /** Takes no more calls, and leaves none that is under way in doubt. */
  public void closeOnceAnswered() {
    leaving = true;
    if (waiting.isEmpty()) {
      close();
    }
  }

  public boolean isOpen() {
    return channel.isActive();
  }

  @Override
  public void close() {
    channel.close();
  }

  private ChannelFuture send(int kind, long number, byte[] body, boolean compressed) {
    ByteWriter head = new ByteWriter().unsignedByte(kind).varLong(number);
    head.varLong(compressed ? body.length : 0);
    return channel.writeAndFlush(
        Unpooled.wrappedBuffer(head.toArray(), compressed ? Zstd.compress(body, 1) : body));
  }

  private void take(ByteReader frame) {
    int kind = frame.unsignedByte();
    long number = frame.varLong();
    int plainLength = frame.varInt();
    byte[] body = frame.raw(frame.array().length - frame.position());
    if (plainLength > 0 && !atSource) {
      body = Zstd.decompress(body, plainLength);
    }
    if (kind < ANSWER) {
      begin(CALLS.get(kind), number, body);
    } else if (waiting.get(number) instanceof CompletableFuture<byte[]> caller) {
      switch (kind) {
        case ANSWER -> caller.complete(body);
        case FAILURE -> caller.completeExceptionally(new IOException(new String(body, UTF_8)));
        default ->
            caller.completeExceptionally(
                new Refused(REASONS.get(kind - FIRST_REFUSAL), new String(body, UTF_8)));
      }
    }
  }

  private void begin(Call call, long number, byte[] request) {
    int bytes = request.length + BYTES_A_CALL;
    if (room.tryAcquire(bytes)) {
      CallThreads.start(() -> answer(call, number, request).addListener(_ -> room.release(bytes)));
    } else if (channel.isWritable()) {
      fail(number, Refused.notNow("too many calls are under way"));
    } else {
      close();
    }
  }

  private ChannelFuture answer(Call call, long number, byte[] request) {
    try {
      byte[] answer = handler.answer(this, call, new ByteReader(request));
      if (!room.tryAcquire(answer.length)) {
        throw new IOException("too many answers are waiting to be sent");
      }
      boolean compressed =
          (call == Call.POLL || call == Call.SEED_PAGE) && answer.length >= COMPRESSED_FROM_BYTES;
      return send(ANSWER, number, answer, compressed).addListener(_ -> room.release(answer.length));
    } catch (IOException | RuntimeException e) {
      return fail(number, e);
    }
  }

  private ChannelFuture fail(long number, Exception cause) {
    return send(
        cause instanceof Refused refused
            ? FIRST_REFUSAL + REASONS.indexOf(refused.reason)
            : FAILURE,
        number,
        Failures.describe(cause).getBytes(UTF_8),
        /* compressed= */ false);
  }

  /** An empty frame is a heartbeat. */
  private final class Frames extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      if (frame.isReadable()) {
        take(new ByteReader(ByteBufUtil.getBytes(frame)));
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof IdleStateEvent) {
        context.writeAndFlush(Unpooled.EMPTY_BUFFER);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      ending = cause instanceof ReadTimeoutException ? "it fell silent" : Failures.describe(cause);
      close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      waiting.values().forEach(caller -> caller.completeExceptionally(new IOException(ending)));
    }
  }
}
