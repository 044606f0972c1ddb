package dev.ratchet.ldap.connection;

import static java.lang.System.Logger.Level.DEBUG;
import static java.lang.System.Logger.Level.ERROR;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.capacity.ClientMemory;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.tls.Protection;
import dev.ratchet.ldap.tls.SaslLayer;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.MessageBuffer;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.store.StoreClosedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One client's socket: its buffers, limits, encryption and end. Socket events only mark the
 * connection ready; its {@link NetworkLoop} then serves it. Confined to that thread, except {@link
 * #post} and what the {@link Reclaimer} and {@link FairShares} call.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
public final class ClientConnection extends ChannelInboundHandlerAdapter {
  static final int MAX_ANONYMOUS_REQUEST_BYTES = 256 << 10;

  private static final System.Logger LOG = System.getLogger(ClientConnection.class.getName());
  private static final int READ_AHEAD_BYTES = 64 << 10;
  private static final int MAX_OVERDRAWN_BYTES = 2 * MAX_ANONYMOUS_REQUEST_BYTES;

  /** How long one connection may keep the thread while it has more requests waiting. */
  private static final long SHARE_NANOS = 500_000;

  /** Closing with unread input resets the socket, and the client would not see the notice. */
  private static final long LINGER_NANOS = SECONDS.toNanos(2);

  private enum State {
    OPEN,
    /** The last response is written, and input is discarded. */
    CLOSING,
    CLOSED
  }

  final ServingRun run;
  final NetworkLoop loop;
  final InputAge inputAge;
  final long openedNanos = System.nanoTime();

  /** How long the newest input lay in the socket. */
  long socketNanos;

  private final SocketChannel channel;
  private final String clientAddress;
  private final boolean shielded;
  private final MessageBuffer inbox = new MessageBuffer();
  private final InputDates dates = new InputDates();
  private final ArrayDeque<Runnable> completions = new ArrayDeque<>(2);
  private final RequestScheduler session;
  private @Nullable ResponseBuffer outbox;
  private volatile State state = State.OPEN;
  private boolean encrypted;
  private boolean enqueued;
  private boolean wakesSoon;
  private boolean datesSoon;
  private boolean inputIsNew;
  private boolean inputEnded;
  private volatile @Nullable Caller knownAdministrator;
  private volatile boolean waitsForServer;
  private volatile long heldBytes;
  private volatile long progressNanos = System.nanoTime();

  public ClientConnection(ServingRun run, SocketChannel channel, Origin origin, boolean encrypted) {
    this.run = run;
    this.channel = channel;
    this.loop = (NetworkLoop) channel.eventLoop();
    this.clientAddress = origin.address().getHostAddress();
    this.shielded = origin.shielded();
    this.encrypted = encrypted;
    this.inputAge = new InputAge(run.pauses, (UnixChannel) channel, this::wake);
    this.session = new RequestScheduler(this);
  }

  ResponseBuffer outbox() {
    return Objects.requireNonNull(outbox);
  }

  String clientAddress() {
    return clientAddress;
  }

  boolean encrypted() {
    return encrypted;
  }

  /** Whether a password may cross this connection. */
  boolean confidential() {
    return encrypted || shielded || protection().saslEncrypts();
  }

  /**
   * Runs {@code completion} the next time that the connection is served, or never if it closes
   * first. Safe to call from any thread.
   */
  void post(Runnable completion) {
    if (!loop.isShuttingDown()) {
      loop.execute(() -> {
        completions.add(completion);
        wake();
      });
    }
  }

  void wakeSoon() {
    if (!wakesSoon) {
      wakesSoon = true;
      loop.schedule(
          () -> {
            wakesSoon = false;
            wake();
          },
          20,
          MILLISECONDS);
    }
  }

  /** Whether the client sent anything behind the request that is being answered. */
  boolean hasUnreadInput() {
    return inbox.size() > 0;
  }

  /** Sends what is written so far in the clear, and everything after it encrypted. */
  void startTls(SslContext tls) {
    outbox().sendAll();
    channel
        .pipeline()
        .addFirst(Protection.tlsHandler(tls, channel, run.security.sasl().takesCertificates()));
    encrypted = true;
  }

  Protection protection() {
    return new Protection(channel.pipeline());
  }

  /** Sends what is written so far as it is, and everything after it through the layer. */
  void protect(SaslLayer layer) {
    // Bytes that came unprotected must never pass for those of whoever has just signed in.
    if (hasUnreadInput()) {
      throw new BerException("a request was sent before the bind was answered");
    }
    outbox().handOver();
    protection().install(layer);
  }

  /**
   * Starts what can be started and sends what is ready. The token was read after all input.
   *
   * @param current whether the server held its read lease then
   */
  void serve(long turnStart, boolean current) {
    enqueued = false;
    if (current) {
      session.catchUp.currentAsOf(turnStart);
    }
    if (state != State.OPEN) {
      return;
    }
    try {
      if (inputIsNew) {
        inputIsNew = false;
        socketNanos = loop.waitInSocket((EpollSocketChannel) channel);
        dates.arrivedBy(turnStart - socketNanos, inbox.size());
      }
      for (Runnable next = completions.poll(); next != null; next = completions.poll()) {
        next.run();
        // Updates are answered whether or not the client reads, some with a whole entry.
        if (outbox().writer().size() > ClientMemory.SMALL_BYTES && overdraws()) {
          return;
        }
      }
      boolean more = startRequests(turnStart);
      if (state == State.OPEN) {
        if (inbox.size() == 0) {
          inputAge.inboxIsEmpty();
        }
        session.continueSearch();
        outbox().sendSome();
        if ((more || outbox().hasBacklog()) && channel.isWritable()) {
          wake();
        }
        progressNanos = turnStart;
      }
      if (state == State.OPEN) {
        regulateInput();
      }
    } catch (BerException e) {
      disconnect(ResultCode.PROTOCOL_ERROR, e.getMessage());
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  /** The thread serves thousands of other clients, so it has to outlive one request's failure. */
  void fail(Throwable cause) {
    abort();
    if (!(cause instanceof StoreClosedException)) {
      LOG.log(ERROR, "closed the connection from " + clientAddress, cause);
    }
  }

  /** Returns whether it stopped for lack of room or time, rather than for lack of work. */
  private boolean startRequests(long turnStart) {
    long deadline = 0;
    while (state == State.OPEN) {
      readRequests(turnStart);
      if (state != State.OPEN || session.isDrained()) {
        return false;
      }
      if (!outbox().hasRoom()) {
        return true;
      }
      if (!session.startNext(turnStart)) {
        return false;
      }
      if (deadline == 0) {
        deadline = session.answeredNanos() + SHARE_NANOS;
      } else if (session.answeredNanos() - deadline > 0) {
        return true;
      }
    }
    return false;
  }

  private void readRequests(long turnStart) {
    while (session.takesRequests()) {
      long length = inbox.nextLength();
      int limit = run.limits.maxRequestBytes();
      if (session.caller().isAnonymous()) {
        limit = Math.min(limit, MAX_ANONYMOUS_REQUEST_BYTES);
      }
      if (length > limit && session.mayBeWriting()) {
        // Their answers wake the connection again.
        return;
      } else if (length > limit) {
        String who = session.caller().isAnonymous() ? " before signing in" : "";
        disconnect(
            ResultCode.ADMIN_LIMIT_EXCEEDED,
            "a request of " + length + " bytes is over the limit of " + limit + who);
        return;
      }
      if (length == MessageBuffer.UNKNOWN || !inbox.holds(length)) {
        if (inputEnded) {
          session.receiveEnd();
        } else if (lacksRoomForInput() && !session.isWorking()) {
          session.receiveDropped(inbox.drop(length), turnStart);
        }
        return;
      }
      long arrivedNanos = dates.ofRequestAt(inbox.size());
      session.receive(inbox.take((int) length), turnStart, arrivedNanos);
    }
  }

  /** Stops reading from a client that sends faster than it is answered. */
  private void regulateInput() {
    account();
    if (heldBytes > 0) {
      waitsForServer = session.isWorking();
    }
    boolean read =
        session.takesRequests()
            ? !lacksRoomForInput()
            : inbox.size() <= READ_AHEAD_BYTES && !run.memory.isShort();
    if (channel.config().isAutoRead() != read) {
      channel.config().setAutoRead(read);
    }
    if (!read || dates.expectsMore()) {
      dateUnreadInput();
    }
    if (!read && session.takesRequests()) {
      // Only memory is lacking, and nothing tells this connection when others give some back.
      wakeSoon();
    }
  }

  /** It repeats while reading is off. That is no progress, so it does not wake the connection. */
  private void dateUnreadInput() {
    dates.unread(Math.max(0, inputAge.unreadBytes()), System.nanoTime());
    if (!channel.config().isAutoRead() && !datesSoon) {
      datesSoon = true;
      loop.schedule(
          () -> {
            datesSoon = false;
            if (state == State.OPEN) {
              dateUnreadInput();
            }
          },
          20,
          MILLISECONDS);
    }
  }

  private boolean lacksRoomForInput() {
    return inbox.size() > ClientMemory.SMALL_BYTES && run.memory.isShortWithout(heldBytes);
  }

  /** Charges what the connection holds now to the budget. */
  void account() {
    long bytes =
        state == State.CLOSED ? 0 : inbox.heldBytes() + outbox().heldBytes() + session.heldBytes();
    if (bytes != heldBytes) {
      run.memory.add(bytes - heldBytes);
      heldBytes = bytes;
    }
  }

  /** Takes that much more until the next {@link #account}, or throws the client's refusal. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the network thread writes it.
  void reserve(long bytes) throws LDAPException {
    account();
    run.memory.reserve(bytes);
    heldBytes += bytes;
  }

  /** Closes a connection that grows although the budget is used up. */
  private boolean overdraws() {
    account();
    if (heldBytes > MAX_OVERDRAWN_BYTES && run.memory.isExhausted()) {
      closeForMemory();
    }
    return state != State.OPEN;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** How long the server has been waiting for the client to send or to read. */
  long quietNanos(long now) {
    return waitsForServer && channel.isWritable() ? 0 : Math.max(0, now - progressNanos);
  }

  /** Gives up what the connection holds. It stays open if that is mostly paged searches. */
  void shed() {
    loop.execute(() -> {
      long before = heldBytes;
      session.pagedSearches.clear();
      account();
      if (heldBytes > before / 2) {
        closeForMemory();
      }
    });
  }

  private void closeForMemory() {
    if (state == State.OPEN && channel.isWritable() && outbox().writer().size() == 0) {
      disconnect(
          ResultCode.BUSY, "the server's memory for clients is in use, much of it by this one");
    } else {
      run.metrics.dropped.increment();
      abort();
    }
  }

  boolean isOpen() {
    return state == State.OPEN;
  }

  Caller holder() {
    return session.holder;
  }

  long activeNanos() {
    return progressNanos;
  }

  /** Rights take a read of the store, so they are looked up only when it is to give way. */
  @SuppressWarnings("ReferenceEquality")
  boolean isKnownAdministrator() {
    return knownAdministrator == holder();
  }

  /** Closes, to make room for others. */
  void giveWay(boolean unlessAdministrator) {
    loop.execute(() -> {
      if (state != State.OPEN) {
        return;
      } else if (unlessAdministrator && run.security.isAdministrator(holder())) {
        knownAdministrator = holder();
      } else {
        run.metrics.refused.increment();
        hangUp("the limit of connections is reached");
      }
    });
  }

  /** A write that has not begun is told so, since a plain close would leave it in doubt. */
  void sendAway() {
    if (state == State.OPEN && session.catchUp.mayHoldWrite()) {
      disconnect(ResultCode.UNAVAILABLE, "this server cannot serve for now; try another");
    } else if (state == State.OPEN) {
      finish();
    }
  }

  /** Called about once a second. */
  void sweep(long now) {
    long quiet = now - progressNanos;
    if (state == State.CLOSING) {
      if (quiet > LINGER_NANOS) {
        abort();
      }
    } else if (quiet > run.limits.idleTime().toNanos() && !session.isWorking()) {
      hangUp("it was idle");
    }
  }

  /**
   * Closes without a notice. A library would give the notice's code to its next request, and many
   * programs connect again only if they find the connection closed.
   */
  private void hangUp(String reason) {
    LOG.log(DEBUG, "closing the connection from {0}: {1}", clientAddress, reason);
    run.metrics.dropped.increment();
    finish();
  }

  /**
   * Tells the client why, and closes. Libraries give the notice's code to every request that is
   * open, so while an update may yet be saved it is the one for an unknown outcome.
   */
  void disconnect(ResultCode code, @Nullable String reason) {
    LOG.log(DEBUG, "closing the connection from {0}: {1}", clientAddress, reason);
    run.metrics.dropped.increment();
    LdapReply.writeNotice(
        session.mayBeWriting() ? ResultCode.TIME_LIMIT_EXCEEDED : code,
        String.valueOf(reason),
        outbox().writer());
    stopServing().addListener(_ -> channel.shutdownOutput());
    channel.config().setAutoRead(true);
    if (inputEnded) {
      channel.close();
    }
  }

  /** Closes once all that is written has been sent. */
  void finish() {
    stopServing().addListener(_ -> channel.close());
  }

  private ChannelFuture stopServing() {
    outbox().sendAll();
    if (state == State.OPEN) {
      state = State.CLOSING;
    }
    progressNanos = System.nanoTime();
    release();
    return channel.writeAndFlush(Unpooled.EMPTY_BUFFER);
  }

  /** Closes at once, without waiting for TLS to say goodbye. */
  void abort() {
    state = State.CLOSED;
    release();
    channel.unsafe().close(channel.voidPromise());
  }

  private void release() {
    inbox.clear();
    completions.clear();
    session.close();
    account();
  }

  boolean mayBeWriting() {
    return state == State.OPEN && session.mayBeWriting();
  }

  void wake() {
    if (!enqueued && state == State.OPEN) {
      enqueued = true;
      loop.enqueue(this);
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    outbox = new ResponseBuffer(context, loop, run.security);
    loop.connections.add(this);
    if (run.isStopped() || run.sendsClientsAway) {
      abort();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    state = State.CLOSED;
    release();
    loop.connections.remove(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (state == State.OPEN) {
      dates.read(((ByteBuf) bytes).readableBytes());
      inbox.add((ByteBuf) bytes);
      inputIsNew = true;
      inputAge.inputArrived();
      wake();
      // One turn may read a megabyte from each of thousands of sockets before any is served.
      if (inbox.size() > READ_AHEAD_BYTES && !overdraws() && run.memory.isShort()) {
        channel.config().setAutoRead(false);
      }
    } else {
      ((ByteBuf) bytes).release();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      wake();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent || event instanceof SslCloseCompletionEvent) {
      inputEnded = true;
      session.clientLeft();
      wake();
      if (state == State.CLOSING && channel.isOutputShutdown()) {
        abort();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.log(DEBUG, "lost the connection from {0}: {1}", clientAddress, cause);
    abort();
  }
}
