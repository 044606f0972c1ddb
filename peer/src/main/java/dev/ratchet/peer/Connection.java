package dev.ratchet.peer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.MalformedException;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.LinkTrust;
import dev.ratchet.peer.trust.PeerTls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One TLS connection of length-prefixed frames: a greeting each way, then a conversation. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures to the pipeline.
final class Connection extends LengthFieldBasedFrameDecoder {
  /** Any change that a journal can hold fits, since earlier versions set no limit on one. */
  static final int MAX_FRAME_BYTES = Integer.MAX_VALUE - 16;

  private static final int LENGTH_BYTES = Integer.BYTES;
  private static final long GREETING_TIMEOUT_SECONDS = 10;

  /** The longest gap between the parts of a frame that counts as still arriving. */
  private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A long frame fills a slow line's queue, where a lost packet takes long to replace. */
  private static final long LONG_FRAME_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int LONG_FRAME_BYTES = 256 << 10;

  private final Endpoint endpoint;
  private final Channel channel;
  private final @Nullable Dial dial;
  private volatile String peer;
  private volatile long arrivingUntilNanos = System.nanoTime();
  private volatile @Nullable LinkTrust trust;
  private volatile @Nullable Greeting greeted;
  private @Nullable Conversation conversation;
  private @Nullable PeerBytes traffic;
  private String cause = "the connection closed";

  /** What the dialling end wants. */
  record Dial(String address, Greeting greeting, Conversation conversation) {}

  Connection(Endpoint endpoint, Channel channel, @Nullable Dial dial) {
    super(MAX_FRAME_BYTES, 0, LENGTH_BYTES, 0, LENGTH_BYTES);
    this.endpoint = endpoint;
    this.channel = channel;
    this.dial = dial;
    this.peer =
        dial != null
            ? dial.address()
            : ((InetSocketAddress) channel.remoteAddress()).getHostString();
    this.conversation = dial == null ? null : dial.conversation();
  }

  /** The peer's advertised address, once it has greeted. */
  String peer() {
    return peer;
  }

  /** Keeps up with a rotation. Only links carry proofs, so a seed copy ends with its secret. */
  void follow(Keyring keyring) {
    if (trust instanceof LinkTrust known) {
      if (known.hasEnded(keyring)) {
        close();
      } else if (conversation instanceof PeerLink
          && known.takeDueProof(keyring) instanceof byte[] proof) {
        channel.eventLoop().execute(() -> PeerLink.sendProof(this, proof));
      }
    }
  }

  void receivedProof(byte[] proof) {
    Objects.requireNonNull(trust).received(proof, endpoint.keyring());
  }

  /** Whether a frame has begun, and its bytes keep coming. Safe on any thread. */
  boolean isArriving() {
    return System.nanoTime() - arrivingUntilNanos < 0;
  }

  Channel channel() {
    return channel;
  }

  void countChanges(int received) {
    if (traffic != null) {
      traffic.changes.add(received);
    }
  }

  /** A buffer for {@link #send}, with the frame's length left open. */
  ByteBuf newFrame(int capacity) {
    return channel.alloc().directBuffer(LENGTH_BYTES + capacity).writeInt(0);
  }

  ChannelFuture send(ByteBuf frame) {
    if (traffic != null) {
      traffic.sent.add(frame.readableBytes());
    }
    return channel.writeAndFlush(frame.setInt(0, frame.readableBytes() - LENGTH_BYTES));
  }

  ChannelFuture send(ByteWriter content) {
    return send(newFrame(content.size()).writeBytes(content.array(), 0, content.size()));
  }

  void close() {
    channel.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel
        .eventLoop()
        .schedule(this::closeIfUngreeted, GREETING_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    if (dial != null) {
      send(dial.greeting().encode());
    }
  }

  @Override
  protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
    ByteBuf frame = (ByteBuf) super.decode(context, in);
    if (frame != null) {
      try {
        take(frame);
      } finally {
        frame.release();
      }
      arrivingUntilNanos = System.nanoTime();
    } else if (in.readableBytes() >= LENGTH_BYTES) {
      boolean isLong = in.getInt(in.readerIndex()) >= LONG_FRAME_BYTES;
      arrivingUntilNanos = System.nanoTime() + (isLong ? LONG_FRAME_GAP_NANOS : GAP_NANOS);
    }
    return null;
  }

  @Override
  protected void decodeLast(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    // What is left is the start of a frame that will never end.
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Throwable root = failure;
    boolean fromTls = false;
    for (Throwable link = failure; link != null; link = link.getCause()) {
      fromTls |= link instanceof SSLException;
      root = link;
    }
    if (dial != null && root instanceof PeerTls.OtherSecretException other) {
      endpoint.secrets().refused(dial.address(), other.shown);
    }
    if (channel.isActive() || fromTls) {
      cause = root instanceof MalformedException || fromTls ? root.getMessage() + "" : "" + root;
      if (fromTls && root instanceof SSLException) {
        cause = "TLS failed; is it a server with the same cluster secret? (" + cause + ")";
      }
      if (fromTls || !(root instanceof IOException)) {
        endpoint.log().warn("dropped peer " + peer + ": " + cause);
      }
    }
    close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    if (conversation != null) {
      conversation.ended(cause);
    }
  }

  private void take(ByteBuf frame) throws SSLException {
    if (!channel.isActive()) {
      return;
    }
    if (traffic != null && conversation != null) {
      traffic.received.add(LENGTH_BYTES + frame.readableBytes());
      conversation.frame(frame);
    } else {
      greeted(ByteBufUtil.getBytes(frame));
    }
  }

  private void greeted(byte[] frame) throws SSLException {
    Greeting greeting;
    try {
      greeting = Greeting.read(new ByteReader(frame));
    } catch (MalformedException e) {
      if (dial == null) {
        // So that the other end can name the mismatch too.
        send(endpoint.greeting(Greeting.Purpose.PROBE).encode());
      } else {
        dial.conversation().metOtherRelease();
      }
      throw e;
    }
    peer = greeting.address();
    if (endpoint.isBlocked(peer)) {
      cause = peer + " is a blocked peer";
      close();
      return;
    }
    if (dial != null && greeting.purpose() == Greeting.Purpose.NAMESAKE) {
      dial.conversation().displaced(peer);
      close();
    } else if (dial == null
        && greeting.purpose() == Greeting.Purpose.LINK
        && !endpoint.rivalsOf(greeting).isEmpty()) {
      var _ =
          endpoint
              .runAt(peer)
              .thenAcceptAsync(run -> settleRivalry(greeting, run), channel.eventLoop());
    } else {
      begin(greeting);
    }
  }

  boolean isRivalOf(Greeting caller) {
    return greeted instanceof Greeting own
        && own.purpose() == Greeting.Purpose.LINK
        && own.address().equals(caller.address())
        && own.nonce() != caller.nonce();
  }

  /**
   * Two runs claim one address: a server and its ended run, or a server and a clone that has kept
   * its host name. The one that answers there has it. If none does, the earlier has probably ended.
   */
  private void settleRivalry(Greeting caller, OptionalLong answering) {
    if (!channel.isActive()) {
      return;
    }
    if (answering.orElse(caller.nonce()) != caller.nonce()) {
      endpoint
          .log()
          .warn(
              "refused a second server that calls itself "
                  + peer
                  + ": is it a clone that has kept its host name?");
      send(endpoint.greeting(Greeting.Purpose.NAMESAKE).encode());
      close();
      return;
    }
    if (answering.isPresent()) {
      endpoint.rivalsOf(caller).forEach(Connection::close);
    }
    try {
      begin(caller);
    } catch (SSLException | RuntimeException e) {
      channel.pipeline().fireExceptionCaught(e);
    }
  }

  private void begin(Greeting greeting) throws SSLException {
    greeted = greeting;
    traffic = endpoint.trafficWith(peer);
    if (conversation == null) {
      send(endpoint.greeting(greeting.purpose()).encode());
      conversation = endpoint.accept(greeting);
    }
    trust = trustAfter(greeting);
    conversation.began(this, greeting);
  }

  private LinkTrust trustAfter(Greeting theirs) throws SSLException {
    Greeting ours = endpoint.greeting(theirs.purpose());
    String binding =
        dial != null
            ? dial.address() + " " + ours.nonce() + " " + theirs.nonce()
            : ours.address() + " " + theirs.nonce() + " " + ours.nonce();
    return new LinkTrust(
        channel.pipeline().get(SslHandler.class).engine().getSession(), dial != null, binding);
  }

  /** A read-only server's connection has been handed over by then. */
  private void closeIfUngreeted() {
    if (traffic == null && channel.pipeline().context(this) != null) {
      cause = "it did not answer in " + GREETING_TIMEOUT_SECONDS + " s";
      close();
    }
  }
}
