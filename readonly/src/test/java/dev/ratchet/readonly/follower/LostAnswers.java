package dev.ratchet.readonly.follower;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.model.RunId;
import dev.ratchet.peer.trust.ServerCertificate;
import dev.ratchet.readonly.link.Allowance;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.readonly.link.Dialer;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.LinkTls;
import dev.ratchet.replication.record.Position;
import dev.ratchet.security.Security;
import dev.ratchet.security.signin.BindName;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** A source that takes each call, and whose answers are lost. */
public final class LostAnswers {
  private LostAnswers() {}

  /** How often a follower with these entries sends it one sign-in, up to twice. */
  public static int triesOfASignIn(String dn, Directory directory, Security security, Path folder)
      throws IOException {
    AtomicInteger tries = new AtomicInteger();
    Uplink uplink = new Uplink();
    Link.Handler losing =
        (_, _, _) -> {
          if (tries.incrementAndGet() > 1) {
            uplink.lost();
          }
          throw new IOException("the answer was lost");
        };
    ServerCertificate key = ServerCertificate.selfSigned("both ends");
    String certificate = ServerCertificate.pem(key.certificate());
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try (Dialer dialer =
        new Dialer(new Credential(new Credential.Label("clinic", 1), key, certificate), losing)) {
      Channel port =
          new ServerBootstrap()
              .group(loop)
              .channel(EpollServerSocketChannel.class)
              .childHandler(
                  new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf knock)
                        throws IOException {
                      context.pipeline().remove(this);
                      Link.accept(
                          context.channel(),
                          LinkTls.ofSource(key, certificate),
                          new Allowance(),
                          losing);
                    }
                  })
              .bind("127.0.0.1", 0)
              .syncUninterruptibly()
              .channel();
      String address = "127.0.0.1:" + ((InetSocketAddress) port.localAddress()).getPort();
      uplink.set(new Uplink.Current(dialer.dial(address), address, 0, /* polled= */ true));
      SessionPoints points =
          new SessionPoints(uplink, new Bookmark(new Position(RunId.IMPORT, 0), List.of()));
      SignIns signIns =
          new SignIns(directory, security, new Vault(folder.resolve("none")), uplink, points);
      assertThat(signIns.bind(new BindName(dn, directory), new byte[] {1}, "").join().code())
          .isEqualTo(ResultCode.UNAVAILABLE);
      return tries.get();
    } finally {
      loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
