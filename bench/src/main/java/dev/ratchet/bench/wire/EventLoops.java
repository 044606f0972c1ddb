package dev.ratchet.bench.wire;

import com.unboundid.ldap.sdk.LDAPURL;
import dev.ratchet.client.Dialer;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The event loops of one load, and the way that it opens links. */
public final class EventLoops implements AutoCloseable {
  private final Dialer dialer;
  private final EventLoopGroup loops;
  private @Nullable SslContext tls;

  public EventLoops(Dialer dialer, int threads) {
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    this.dialer = dialer;
    loops =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("load", true), EpollIoHandler.newFactory());
  }

  Dialer dialer() {
    return dialer;
  }

  public EventLoop nextLoop() {
    return loops.next();
  }

  /** Exactly one of the handlers is called first, later; {@code onLost} may follow the other. */
  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the future itself.
  public Link open(
      EventLoop loop,
      RequestEncoder encoder,
      LDAPURL url,
      Runnable onReady,
      Consumer<String> onLost) {
    Link link = new Link(encoder, onLost);
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            // Without this, a connection for each sign-in runs out of local ports in seconds.
            .option(ChannelOption.SO_LINGER, 0)
            .handler(link)
            .connect(url.getHost(), url.getPort());
    Channel channel = connecting.channel();
    link.attach(channel);
    connecting.addListener(result ->
        loop.execute(() -> {
          if (!result.isSuccess() || !channel.isActive()) {
            link.lose(String.valueOf(result.cause()));
          } else if (Dialer.isLdaps(url)) {
            handshake(link, channel, url, onReady);
          } else if (dialer.startTls()) {
            startTls(link, channel, url, onReady);
          } else {
            onReady.run();
          }
        }));
    return link;
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void startTls(Link link, Channel channel, LDAPURL url, Runnable onReady) {
    link.next().startTls();
    link.send(
        result -> {
          if (result.resultCode() == 0) {
            handshake(link, channel, url, onReady);
          } else {
            link.lose("StartTLS: " + result.describe());
          }
        },
        null);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the future itself.
  private void handshake(Link link, Channel channel, LDAPURL url, Runnable onReady) {
    SslHandler handler = tls().newHandler(channel.alloc(), url.getHost(), url.getPort());
    channel.pipeline().addFirst(handler);
    handler
        .handshakeFuture()
        .addListener(result -> {
          if (result.isSuccess()) {
            onReady.run();
          } else {
            link.lose("TLS: " + result.cause());
          }
        });
  }

  private synchronized SslContext tls() {
    if (tls == null) {
      try {
        tls =
            SslContextBuilder.forClient()
                .trustManager(new KnownCertificates(dialer.caFile()))
                .build();
      } catch (IOException | GeneralSecurityException e) {
        throw new IllegalArgumentException("cannot trust " + dialer.caFile() + ": " + e, e);
      }
      // Each connection stands for another workstation, which has no session to resume.
      if (tls.sessionContext() instanceof OpenSslSessionContext sessions) {
        sessions.setSessionCacheEnabled(false);
      }
    }
    return tls;
  }
}
