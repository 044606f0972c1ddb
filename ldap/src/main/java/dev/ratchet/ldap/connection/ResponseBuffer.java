package dev.ratchet.ldap.connection;

import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.security.Security;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A connection's responses on their way to the socket. Ordinary ones pass through the loop's
 * scratch and leave in one write. A large one waits here and leaves a chunk a turn, as fast as the
 * client reads, so that copying and encrypting it never holds up the thread's other connections.
 */
final class ResponseBuffer {
  final Security security;
  private final ChannelHandlerContext context;
  private final NetworkLoop loop;
  private @Nullable BerWriter backlog;
  private int sent;

  /** Whether an answer has been written whose line {@link #linesWritten} may not cover. */
  private boolean audited;

  private CompletableFuture<Void> linesWritten = CompletableFuture.completedFuture(null);

  ResponseBuffer(ChannelHandlerContext context, NetworkLoop loop, Security security) {
    this.security = security;
    this.context = context;
    this.loop = loop;
  }

  /** Where the next response goes. Only for use while the connection is being served. */
  BerWriter writer() {
    return backlog != null ? backlog : loop.scratch;
  }

  /** What is written so far must not leave before the audit log has its lines. */
  void awaitAudit() {
    audited = true;
  }

  /** Names a write of the audit log that began after the last answer was made. */
  void linesAreIn(CompletableFuture<Void> write) {
    audited = false;
    linesWritten = write;
  }

  /** Lets out what was held back, as soon as the audit log has its lines. */
  void flushOnceAudited() {
    if (askForLines().isDone()) {
      context.flush();
    } else {
      var _ = linesWritten.thenRunAsync(this::flushAudited, context.executor());
    }
  }

  /** A flush lets out later answers too, so it waits for their lines. A stall ends that wait. */
  private void flushAudited() {
    askForLines().join();
    context.flush();
  }

  private CompletableFuture<Void> askForLines() {
    if (audited) {
      audited = false;
      linesWritten = security.audit().linesWritten();
    }
    return linesWritten;
  }

  /** Takes over responses that another thread wrote. */
  void append(BerWriter responses) {
    send(writer().size() - sent);
    backlog = responses;
  }

  /** Whether more work should be started, or the client has to read first. */
  boolean hasRoom() {
    return writer().size() - sent < BerWriter.CHUNK_BYTES / 2 && context.channel().isWritable();
  }

  /** Whether a search's next slice may be made while its last one is being sent. */
  boolean hasRoomForSlice() {
    return writer().size() - sent < 2 * BerWriter.CHUNK_BYTES && context.channel().isWritable();
  }

  boolean hasBacklog() {
    return backlog != null;
  }

  /** The memory that is held because the client has not read yet. */
  long heldBytes() {
    return (backlog == null ? 0 : backlog.heldBytes()) + context.channel().bytesBeforeWritable();
  }

  /** Sends one chunk at most, and leaves the loop's scratch empty. */
  void sendSome() {
    if (backlog == null && loop.scratch.size() > BerWriter.CHUNK_BYTES) {
      backlog = loop.scratch;
      loop.replaceScratch();
    }
    if (backlog == null || context.channel().isWritable()) {
      send(Math.min(BerWriter.CHUNK_BYTES, writer().size() - sent));
    }
  }

  /** Passes all that is written to the socket's handlers. It still waits for the audit log. */
  void handOver() {
    send(writer().size() - sent);
  }

  void sendAll() {
    handOver();
    flushAudited();
  }

  private void send(int length) {
    BerWriter from = writer();
    var chunk = length == 0 ? null : context.alloc().ioBuffer(length);
    if (chunk != null) {
      from.copyTo(chunk, sent, length);
    }
    sent += length;
    if (sent == from.size()) {
      from.clear();
      sent = 0;
      backlog = null;
    }
    if (chunk != null && (audited || !linesWritten.isDone())) {
      var _ = context.write(chunk, context.voidPromise());
      loop.flushAtEndOfTurn(this);
    } else if (chunk != null) {
      var _ = context.writeAndFlush(chunk, context.voidPromise());
    }
  }
}
