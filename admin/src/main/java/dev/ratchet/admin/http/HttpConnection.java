package dev.ratchet.admin.http;

import dev.ratchet.admin.http.HttpPort.Lane;
import dev.ratchet.write.Pauses;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client of the admin port, on the port's thread. It holds one request or one answer at a time.
 * Requests that are sent ahead of an answer are dropped, and the connection closes after that
 * answer, which tells the client to send them again (RFC 9112, section 9.3.2).
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  static final int MAX_STRANGER_BODY_BYTES = 16 << 10;

  /** For whoever seems to be signed in. More needs an administrator's rights, and room. */
  static final int MAX_SMALL_BODY_BYTES = 512 << 10;

  /** For a whole request to arrive, and for a stranger's answer to be taken. */
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  private final HttpPort port;
  private final SocketChannel channel;
  private final String clientAddress;
  private @Nullable Future<?> deadline;
  private Lane lane = Lane.PUBLIC;
  private @Nullable AdminRequest head;
  private ByteArrayOutputStream body = new ByteArrayOutputStream();
  private long bodyBytes;
  private long bodyLimit;
  private @Nullable HttpRefusal refusal;
  private @Nullable Runnable judging;
  private BodyRoom.@Nullable Claim claim;

  /** Set from a request's last byte until its answer's last byte has left. */
  private @Nullable Runnable answering;

  private boolean lastAnswer;

  /**
   * The next request was not sent before this, since it must follow the last answer. The first may
   * have waited in the kernel, with its connection.
   */
  private long earliestNanos =
      System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(Pauses.ACCEPTING_MILLIS);

  private volatile boolean clientLeft;

  HttpConnection(HttpPort port, SocketChannel channel) {
    this.port = port;
    this.channel = channel;
    this.clientAddress = channel.remoteAddress().getAddress().getHostAddress();
    restartDeadline();
  }

  String clientAddress() {
    return clientAddress;
  }

  boolean servesAdministrator() {
    return isIn(Lane.ADMINISTRATOR);
  }

  boolean isIn(Lane other) {
    return lane.equals(other);
  }

  /** Closes at once, without waiting to say goodbye over TLS. */
  void drop() {
    if (channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (answering != null || lastAnswer) {
      lastAnswer = true;
      if (context.pipeline().get(HttpRequestDecoder.class) instanceof HttpRequestDecoder decoder) {
        context.pipeline().remove(decoder); // The rest is dropped unparsed.
      }
      return;
    }
    try {
      if (part.decoderResult().isFailure()) {
        throw new IllegalArgumentException(part.decoderResult().cause().getMessage());
      }
      if (part instanceof HttpRequest begun) {
        begin(begun);
      }
    } catch (IllegalArgumentException e) {
      lastAnswer = true;
      refuse(400, "the request is not valid HTTP: " + e.getMessage());
      return;
    }
    if (part instanceof HttpContent content && head instanceof AdminRequest request) {
      bodyBytes += content.content().readableBytes();
      if (bodyBytes <= bodyLimit) {
        body.writeBytes(ByteBufUtil.getBytes(content.content()));
      } else if (refusal == null) {
        refusal = new HttpRefusal(413, "this request may have at most " + bodyLimit + " bytes");
      }
      if (part instanceof LastHttpContent) {
        lastAnswer = !HttpUtil.isKeepAlive(request.head());
        if (refusal != null) {
          refuse(refusal.code(), String.valueOf(refusal.getMessage()));
        } else {
          answer(request.withContent(body.toByteArray()));
        }
      } else if (claim == null && refusal == null && 2 * bodyBytes > MAX_SMALL_BODY_BYTES) {
        // What the port has read already still fits.
        claimRoom(request);
      }
    }
  }

  /** It reads no more until the sender has been judged, and has room. */
  private void claimRoom(AdminRequest request) {
    long declared = HttpUtil.getContentLength(request.head(), (long) port.room.largest);
    if (declared <= MAX_SMALL_BODY_BYTES) {
      return;
    }
    long bytes = Math.min(declared, port.room.largest);
    channel.config().setAutoRead(false);
    cancelDeadline();
    BodyRoom.Claim made =
        port.room.new Claim(bytes, () -> readOn(request, () -> bodyLimit = bytes));
    claim = made;
    Runnable judge =
        () -> {
          try {
            made.makeFor(port.handler().administrator(request));
          } catch (RuntimeException e) {
            HttpRefusal why = e instanceof HttpRefusal it ? it : new HttpRefusal(503, e.toString());
            readOn(request, () -> refusal = why);
          }
        };
    judging = judge;
    port.execute(lane, judge);
  }

  @SuppressWarnings("ReferenceEquality")
  private void readOn(AdminRequest request, Runnable first) {
    channel
        .eventLoop()
        .execute(() -> {
          if (head == request && channel.isActive()) {
            first.run();
            restartDeadline();
            channel.config().setAutoRead(true);
          }
        });
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      clientLeft = true;
      lastAnswer = true;
      if (answering == null) {
        drop();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    clientLeft = true;
    cancelDeadline();
    if (judging != null) {
      var _ = port.withdraw(lane, judging);
    }
    // A handler that has begun keeps its request, and ends the claim itself.
    if ((answering == null || port.withdraw(lane, answering)) && claim != null) {
      claim.end();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    System.getLogger(HttpConnection.class.getName())
        .log(Level.DEBUG, "dropped an admin connection", failure);
    drop();
  }

  private void begin(HttpRequest begun) {
    AdminRequest request =
        AdminRequest.of(
            begun,
            new WaitingClient(
                clientAddress,
                earliestNanos,
                () -> clientLeft,
                new AtomicBoolean(),
                OptionalLong.of(System.nanoTime())));
    head = request;
    Lane chosen = port.begin(this, request);
    bodyLimit = port.hasRoomIn(chosen) ? MAX_SMALL_BODY_BYTES : MAX_STRANGER_BODY_BYTES;
    lane = chosen;
    if (HttpUtil.is100ContinueExpected(begun)) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void refuse(int code, String message) {
    lane = Lane.INSTANT;
    respond(response -> response.fail(code, message));
  }

  private void answer(AdminRequest request) {
    if (lane.signedIn()) {
      cancelDeadline(); // A backup may take hours.
    } else {
      restartDeadline();
    }
    respond(response -> port.handler().handle(request, response));
  }

  private void respond(Consumer<AdminResponse> responder) {
    boolean headOnly = head != null && head.head().method().equals(HttpMethod.HEAD);
    AdminResponse response = new AdminResponse(channel, headOnly, !lastAnswer, this::answered);
    head = null;
    body = new ByteArrayOutputStream();
    bodyBytes = 0;
    refusal = null;
    channel.config().setAutoRead(true);
    BodyRoom.Claim held = claim;
    answering =
        () -> {
          try {
            responder.accept(response);
          } finally {
            if (held != null) {
              held.end();
            }
          }
        };
    port.execute(lane, answering);
  }

  private void answered(long sentNanos) {
    earliestNanos = sentNanos;
    answering = null;
    claim = null;
    judging = null;
    lane = Lane.PUBLIC;
    if (lastAnswer) {
      channel.close();
    } else if (channel.isActive()) {
      restartDeadline();
    }
  }

  private void restartDeadline() {
    cancelDeadline();
    deadline = channel.eventLoop().schedule(this::drop, PATIENCE.toSeconds(), TimeUnit.SECONDS);
  }

  private void cancelDeadline() {
    if (deadline != null) {
      deadline.cancel(false);
    }
  }
}
