package dev.ratchet.bench.wire;

import dev.ratchet.bench.hospital.Utf8Buffer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.collection.IntObjectHashMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection, with any number of requests in flight. Used only on its event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
public final class Link extends ChannelInboundHandlerAdapter {
  /** Receives the answer to one request. */
  public interface Reply {
    default void entry(ResponseView entry) {}

    void done(ResponseView result);
  }

  private final RequestEncoder request;
  private final Consumer<String> onLost;
  private final ResponseView response = new ResponseView();
  private final IntObjectHashMap<Reply> waiting = new IntObjectHashMap<>(4);
  private @Nullable Channel channel;
  private @Nullable ByteBuf unsent;
  private byte[] received = new byte[1024];
  private int receivedLength;
  private int messageId;
  private OptionalLong roundTripMicros = OptionalLong.empty();
  private boolean reading;
  private boolean closed;

  Link(RequestEncoder request, Consumer<String> onLost) {
    this.request = request;
    this.onLost = onLost;
  }

  void attach(Channel opened) {
    channel = opened;
  }

  /** Begins a request, which the caller fills in and then passes to {@link #send}. */
  public RequestEncoder next() {
    messageId = messageId == Integer.MAX_VALUE ? 1 : messageId + 1;
    return request.begin(messageId);
  }

  /** Requests made while responses are being read, or awaited, go out together after that turn. */
  public void send(Reply reply, @Nullable Utf8Buffer token) {
    waiting.put(messageId, reply);
    boolean flushIsDue = reading || unsent != null;
    queue(request.end(token));
    if (!flushIsDue && waiting.size() > 1) {
      channel().eventLoop().execute(this::flush);
    } else if (!flushIsDue) {
      flush();
    }
  }

  /** Unbinds and closes. No reply is called after this, and neither is the loss handler. */
  public void close() {
    if (!closed) {
      closed = true;
      next().unbind();
      queue(request.end(null));
      flush();
      channel().close();
    }
  }

  /** How long the TCP handshake took, where the system tells. */
  public OptionalLong roundTripMicros() {
    return roundTripMicros;
  }

  boolean isClosed() {
    return closed;
  }

  void lose(String why) {
    if (!closed) {
      close();
      onLost.accept(why);
    }
  }

  // The kernel has timed nothing but the handshake so far.
  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (context.channel() instanceof EpollSocketChannel socket) {
      roundTripMicros = OptionalLong.of(socket.tcpInfo().rtt());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf chunk = (ByteBuf) message;
    int length = chunk.readableBytes();
    if (received.length - receivedLength < length) {
      received = Arrays.copyOf(received, 2 * (receivedLength + length));
    }
    chunk.readBytes(received, receivedLength, length).release();
    receivedLength += length;
    reading = true;
    int start = 0;
    while (!closed) {
      int end = response.wrap(received, start, receivedLength);
      if (end < 0) {
        break;
      }
      deliver();
      start = end;
    }
    receivedLength -= start;
    System.arraycopy(received, start, received, 0, receivedLength);
    reading = false;
    flush();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    lose("the server closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    lose(cause.toString());
  }

  private void deliver() {
    int id = response.messageId();
    Reply reply = response.isEntry() ? waiting.get(id) : waiting.remove(id);
    if (reply == null) {
      lose(id == 0 ? "notice of disconnection, " + response.describe() : "an answer to nothing");
    } else if (response.isEntry()) {
      reply.entry(response);
    } else {
      reply.done(response);
    }
  }

  private void queue(Utf8Buffer message) {
    if (unsent == null) {
      unsent = channel().alloc().directBuffer(message.length());
    }
    unsent.writeBytes(message.array(), 0, message.length());
  }

  private void flush() {
    ByteBuf out = unsent;
    unsent = null;
    if (out != null && channel().isActive()) {
      channel().writeAndFlush(out, channel().voidPromise());
    } else if (out != null) {
      out.release();
    }
  }

  private Channel channel() {
    return Objects.requireNonNull(channel);
  }
}
