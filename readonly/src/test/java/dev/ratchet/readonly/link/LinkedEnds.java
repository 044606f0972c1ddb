package dev.ratchet.readonly.link;

import dev.ratchet.peer.trust.ServerCertificate;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalAddress;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.channel.local.LocalServerChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A link to a scripted source, in memory. No silence ends it. */
public final class LinkedEnds implements AutoCloseable {
  public final Link toSource;

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());

  public LinkedEnds(Link.Handler source) throws IOException {
    ServerCertificate key = ServerCertificate.selfSigned("both ends");
    String certificate = ServerCertificate.pem(key.certificate());
    Credential credential = new Credential(new Credential.Label("clinic", 1), key, certificate);
    Channel port =
        new ServerBootstrap()
            .group(loop)
            .channel(LocalServerChannel.class)
            .childHandler(new End(LinkTls.ofSource(key, certificate), source))
            .bind(LocalAddress.ANY)
            .syncUninterruptibly()
            .channel();
    End follower = new End(LinkTls.ofFollower(credential), source);
    new Bootstrap()
        .group(loop)
        .channel(LocalChannel.class)
        .handler(follower)
        .connect(port.localAddress())
        .syncUninterruptibly();
    toSource = follower.link.join();
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static final class End extends ChannelInitializer<Channel> {
    final CompletableFuture<Link> link = new CompletableFuture<>();
    private final SslContext tls;
    private final Link.Handler handler;

    End(SslContext tls, Link.Handler handler) {
      this.tls = tls;
      this.handler = handler;
    }

    @Override
    protected void initChannel(Channel channel) {
      link.complete(new Link(channel, tls, new Allowance(), handler));
      channel.pipeline().get(SslHandler.class).setHandshakeTimeoutMillis(0);
      ReferenceCountUtil.release(tls);
    }
  }
}
