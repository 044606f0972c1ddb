package dev.ratchet.readonly.link;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.peer.Addresses;
import dev.ratchet.peer.ParcelSlot;
import dev.ratchet.peer.trust.ServerCertificate;
import dev.ratchet.replication.record.Epochs;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Opens a read-only server's links. Closing it closes them all. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class Dialer implements AutoCloseable {
  private final Credential credential;
  private final Link.Handler handler;
  private final SslContext tls;
  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("source-link", true), EpollIoHandler.newFactory());

  public Dialer(Credential credential, Link.Handler handler) throws IOException {
    tls = LinkTls.ofFollower(credential);
    this.credential = credential;
    this.handler = handler;
  }

  /** The first call on the link fails if TLS does. */
  public Link dial(String address) throws IOException {
    return dial(address, Epochs.NONE, "");
  }

  /** The same, with the epochs and the digest of a {@link LastWelcome}, unless that is empty. */
  public Link dial(String address, Epochs epochs, String digestOfProof) throws IOException {
    byte[] knock =
        digestOfProof.isEmpty()
            ? credential.label().encode()
            : new LastWelcome(
                    credential.label(),
                    epochs,
                    ServerCertificate.pem(credential.own().certificate()))
                .encode();

    CompletableFuture<Link> opened = new CompletableFuture<>();
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(new Knock(opened, knock, digestOfProof))
            .connect(Addresses.resolve(address));
    try {
      Waits.on(connecting, Link.FOLLOWERS_PATIENCE);
      return Waits.on(opened, Link.FOLLOWERS_PATIENCE);
    } catch (IOException e) {
      connecting.channel().close();
      throw e;
    }
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    ReferenceCountUtil.release(tls);
  }

  /** Sends the label, and waits for the go-ahead. */
  private final class Knock extends SimpleChannelInboundHandler<ByteBuf> {

    private final CompletableFuture<Link> opened;
    private final byte[] knock;
    private final String digestOfProof;
    private final ByteWriter heard = new ByteWriter();

    Knock(CompletableFuture<Link> opened, byte[] knock, String digestOfProof) {
      this.knock = knock;
      this.digestOfProof = digestOfProof;
      this.opened = opened;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush(ParcelSlot.followersKnock(knock));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf answer) {
      ByteReader in = new ByteReader(heard.raw(ByteBufUtil.getBytes(answer)).toArray());
      int kind = in.unsignedByte();
      if (kind == Link.GO_AHEAD) {
        context.pipeline().remove(this).addLast(Link.closeAfter(Link.FOLLOWERS_PATIENCE));
        opened.complete(new Link(context.channel(), tls, new Allowance(), handler));
      } else if (kind != LastWelcome.RESTORED_WITHOUT) {
        context.close();
      } else if (heard.size() > LastWelcome.PROOF_BYTES) {
        if (LastWelcome.digestOf(in.raw(LastWelcome.PROOF_BYTES)).equals(digestOfProof)) {
          opened.completeExceptionally(
              new Refused(
                  Refused.Reason.REMOVED,
                  "the directory has been restored or reopened without this server; add it again"));
        }
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      opened.completeExceptionally(
          new IOException("it is not serving, or knows no " + credential.label().name()));
    }
  }
}
