package dev.ratchet.admin.http;

import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.platform.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The way back to one client. A body is sent in pieces, and each waits for the one before it, so
 * its writer is held to the client's pace. A body of one piece never waits.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write also fails the next one.
public final class AdminResponse {
  private static final int PIECE_BYTES = 512 << 10;

  /** How long a client may leave a backup or an export unread. */
  private static final Duration STALL_LIMIT = Duration.ofMinutes(10);

  private final Channel channel;
  private final boolean headOnly;
  private final boolean keepAlive;
  private final LongConsumer onSent;
  private boolean begun;
  private @Nullable ChannelFuture lastPiece;

  /**
   * {@code onSent} runs on the channel's thread once the last byte has left. It is given a reading
   * of the monotonic clock from just before.
   */
  AdminResponse(Channel channel, boolean headOnly, boolean keepAlive, LongConsumer onSent) {
    this.channel = channel;
    this.headOnly = headOnly;
    this.keepAlive = keepAlive;
    this.onSent = onSent;
  }

  public void send(Reply reply) throws IOException {
    ByteArrayOutputStream piece = new ByteArrayOutputStream();
    if (headOnly) {
      begin(reply, Reply.UNKNOWN_LENGTH);
    } else {
      reply
          .body()
          .writeTo(length -> {
            begin(reply, length);
            return new Pieces(piece);
          });
    }
    finish(piece.toByteArray());
  }

  /** An answer that has begun is left unfinished, so that the client cannot take it for whole. */
  public void fail(int code, String message) {
    if (begun) {
      System.getLogger(AdminResponse.class.getName())
          .log(Level.WARNING, "an admin answer was cut short: " + message);
      channel.close();
    } else {
      byte[] note = Json.write(new Note(message));
      begin(Reply.bytes(code, Reply.JSON, note), note.length);
      finish(headOnly ? new byte[0] : note);
    }
  }

  private void begin(Reply reply, long length) {
    begun = true;
    HttpResponse head =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(reply.code()));
    head.headers()
        .set("Content-Type", reply.type())
        .set("Cache-Control", "no-store")
        .set("X-Content-Type-Options", "nosniff")
        .set(
            "Content-Security-Policy",
            "default-src 'self'; frame-ancestors 'none'; base-uri 'none'")
        .set("Connection", keepAlive ? "keep-alive" : "close");
    reply.headers().forEach(head.headers()::set);
    if (length != Reply.UNKNOWN_LENGTH) {
      HttpUtil.setContentLength(head, length);
    } else if (!headOnly) {
      HttpUtil.setTransferEncodingChunked(head, true);
    }
    channel.write(head);
  }

  private void finish(byte[] rest) {
    long beforeNanos = System.nanoTime();
    ChannelPromise sent =
        channel
            .newPromise()
            .addListener(result -> {
              if (result.isSuccess()) {
                onSent.accept(beforeNanos);
              } else {
                channel.close();
              }
            });
    channel.writeAndFlush(new DefaultLastHttpContent(Unpooled.wrappedBuffer(rest)), sent);
  }

  private void sendPiece(ByteBuf piece) throws IOException {
    if (lastPiece instanceof ChannelFuture last
        && !(last.awaitUninterruptibly(STALL_LIMIT.toMillis()) && last.isSuccess())) {
      piece.release();
      throw new IOException("the client hung up, or stopped reading");
    }
    lastPiece = channel.writeAndFlush(new DefaultHttpContent(piece));
  }

  /**
   * Gathers small writes. It always keeps a byte for {@link #finish}, so that no client has a whole
   * answer, and sends its next request, before the connection is free.
   */
  private final class Pieces extends OutputStream {
    private final ByteArrayOutputStream gathered;

    Pieces(ByteArrayOutputStream gathered) {
      this.gathered = gathered;
    }

    @Override
    public void flush() throws IOException {
      byte[] all = gathered.toByteArray();
      if (all.length > 1) {
        gathered.reset();
        gathered.write(all[all.length - 1]);
        sendPiece(Unpooled.wrappedBuffer(all, 0, all.length - 1));
      }
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      int size = gathered.size() + length;
      if (size <= PIECE_BYTES) {
        gathered.write(bytes, offset, length);
      } else {
        ByteBuf piece = channel.alloc().directBuffer(size);
        gathered.writeTo(new ByteBufOutputStream(piece));
        gathered.reset();
        gathered.write(bytes[offset + length - 1]);
        sendPiece(piece.writeBytes(bytes, offset, length - 1));
      }
    }
  }
}
