package dev.ratchet.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Format;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.PeerTls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ServingPeersTest {
  private final Keyring keyring = Keyring.found(UUID.randomUUID());

  @Test
  void aServerOfAReleaseThatCannotBeAskedCountsAndAStoppedOneDoesNot() throws Exception {
    String old = TestPeer.freeAddress();
    String own = TestPeer.freeAddress();
    byte[] greeting =
        new Greeting(old, Greeting.Purpose.LINK, 1, Format.OLDEST_SPOKEN - 1, 2).encode().toArray();
    PeerTls tls = new PeerTls(() -> keyring);
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try {
      new ServerBootstrap()
          .group(loops)
          .channel(EpollServerSocketChannel.class)
          .childHandler(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                  channel.pipeline().addLast(tls.handler(false, channel.alloc()));
                  var _ =
                      channel.writeAndFlush(
                          Unpooled.buffer().writeInt(greeting.length).writeBytes(greeting));
                }
              })
          .bind(Addresses.resolve(old))
          .sync();
      PeerSettings settings = new PeerSettings(() -> keyring, own, Addresses.resolve(own), null);
      List<String> found = List.of();
      // A stall can outlast the patience of one question.
      for (int tries = 0; tries < 20 && found.isEmpty(); tries++) {
        found = ServingPeers.among(List.of(old, TestPeer.freeAddress()), settings);
      }
      assertThat(found).containsExactly(old);
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
      tls.release();
    }
  }
}
