package dev.ratchet.peer;

import dev.ratchet.model.Format;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.KeyringSource;
import dev.ratchet.peer.trust.PeerTls;
import dev.ratchet.platform.Periodic;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The peer port and its threads: it dials and accepts connections, and drops blocked ones. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures to the pipeline.
final class Endpoint {
  /** Two, so that one bulk stream cannot keep every confirmation waiting. */
  private static final int EVENT_LOOPS = 2;

  static final int CONNECT_TIMEOUT_MILLIS = 3_000;

  private static final long KEYRING_POLL_MILLIS = 200;

  private final PeerSettings settings;
  private final Function<Greeting, Conversation> acceptor;
  private final PeerTls tls;
  private final BlockedPeers blocked;
  private final SecureRandom random = new SecureRandom();
  private final long nonce = random.nextLong();
  private final PeerLog log = new PeerLog();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final Map<String, PeerBytes> traffic = new ConcurrentHashMap<>();
  private final EventLoopGroup loops;
  volatile BiConsumer<Channel, byte[]> followers = (channel, _) -> channel.unsafe().closeForcibly();

  /**
   * By name, a thread for the files that this server sends and one for those that it fetches. No
   * link waits for them. On a busy machine a single thread's share of a core would limit a relay.
   */
  private final Map<String, EventLoopGroup> fileLoops = new HashMap<>();

  /** For what blocks: name lookups and the files of seed copies. */
  private final ExecutorService workers =
      Executors.newCachedThreadPool(new DefaultThreadFactory("peer-worker", true));

  Endpoint(PeerSettings settings, Function<Greeting, Conversation> acceptor) throws IOException {
    this.settings = settings;
    this.acceptor = acceptor;
    this.tls = new PeerTls(settings.keyring());
    this.blocked = new BlockedPeers(settings.blockedPeers());
    this.loops = newLoops(EVENT_LOOPS, "peer");
  }

  void listen() throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(new Setup(null))
            .bind(settings.listen())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      InetSocketAddress listen = settings.listen();
      throw new IOException(
          "cannot listen for peers on %s:%d: %s"
              .formatted(listen.getHostString(), listen.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
    Periodic.schedule(loops, "peer-secret", KEYRING_POLL_MILLIS, this::followRotation);
    if (settings.blockedPeers() != null) {
      Periodic.schedule(loops, "blocked-peers", BlockedPeers.POLL_MILLIS, this::dropBlocked);
    }
  }

  void dial(String address, Greeting.Purpose purpose, Conversation conversation) {
    dial(address, greeting(purpose), conversation);
  }

  void dial(String address, Greeting greeting, Conversation conversation) {
    if (!work(() -> connect(new Connection.Dial(address, greeting, conversation)))) {
      conversation.ended("the run has ended");
    }
  }

  /** The nonce of the run that answers at an address and calls itself so. Empty if none does. */
  CompletableFuture<OptionalLong> runAt(String address) {
    Probe probe = new Probe();
    dial(address, Greeting.Purpose.PROBE, probe);
    return probe.answer.handle((answer, _) ->
        answer != null && answer.address().equals(address)
            ? OptionalLong.of(answer.nonce())
            : OptionalLong.empty());
  }

  /** The open links to other runs that advertise the same address as this caller. */
  List<Connection> rivalsOf(Greeting caller) {
    return connections.stream().filter(connection -> connection.isRivalOf(caller)).toList();
  }

  /** Completes once the connection is off the links' threads. */
  synchronized ChannelFuture moveToFileLoop(Connection connection) throws InterruptedException {
    EventLoopGroup loop = fileLoop("file-send");
    connection.channel().deregister().sync();
    return loop.register(connection.channel());
  }

  private synchronized EventLoopGroup fileLoop(String name) throws InterruptedException {
    if (workers.isShutdown()) {
      throw new InterruptedException("the run has ended");
    }
    return fileLoops.computeIfAbsent(name, _ -> newLoops(1, name));
  }

  private static EventLoopGroup newLoops(int threads, String name) {
    return new MultiThreadIoEventLoopGroup(
        threads, new DefaultThreadFactory(name, true), EpollIoHandler.newFactory());
  }

  /** Runs a task that may block. False once the endpoint has closed. */
  boolean work(Runnable task) {
    try {
      workers.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  /** Returns once the port is free and no seed copy touches a file any more. */
  void close() {
    workers.shutdownNow();
    synchronized (this) {
      for (EventLoopGroup loop : fileLoops.values()) {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
      }
    }
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    tls.release();
    try {
      workers.awaitTermination(2, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  Greeting greeting(Greeting.Purpose purpose) {
    return new Greeting(settings.address(), purpose, nonce, Format.NEWEST, random.nextLong());
  }

  Conversation accept(Greeting caller) {
    return acceptor.apply(caller);
  }

  boolean isBlocked(String address) {
    return blocked.contains(address) && !address.equals(settings.address());
  }

  PeerBytes trafficWith(String address) {
    return traffic.computeIfAbsent(address, _ -> new PeerBytes());
  }

  Map<String, PeerBytes> traffic() {
    return Map.copyOf(traffic);
  }

  Keyring keyring() {
    return settings.keyring().current();
  }

  KeyringSource secrets() {
    return settings.keyring();
  }

  PeerLog log() {
    return log;
  }

  private void connect(Connection.Dial dial) {
    Conversation conversation = dial.conversation();
    if (isBlocked(dial.address())) {
      conversation.ended(dial.address() + " is a blocked peer");
      return;
    }
    InetSocketAddress target;
    EventLoopGroup group;
    try {
      group = dial.greeting().purpose().carriesFiles() ? fileLoop("file-receive") : loops;
      target = Addresses.resolve(dial.address());
      if (target.isUnresolved()) {
        throw new IllegalArgumentException("no host is named " + target.getHostString());
      }
    } catch (IllegalArgumentException e) {
      log.warn("cannot dial a peer: " + e.getMessage());
      conversation.ended("" + e.getMessage());
      return;
    } catch (InterruptedException ended) {
      conversation.ended("" + ended.getMessage());
      return;
    }
    new Bootstrap()
        .group(group)
        .channel(EpollSocketChannel.class)
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(new Setup(dial))
        .connect(target)
        .addListener(result -> {
          if (!result.isSuccess()) {
            conversation.ended("" + result.cause().getMessage());
          }
        });
  }

  private void dropBlocked() {
    if (blocked.refresh()) {
      for (Connection connection : connections) {
        if (isBlocked(connection.peer())) {
          connection.close();
        }
      }
    }
  }

  private void followRotation() {
    Keyring held = keyring();
    connections.forEach(connection -> connection.follow(held));
  }

  /** Builds a channel's pipeline. */
  private final class Setup extends ChannelInitializer<Channel> {
    private final Connection.@Nullable Dial dial;

    Setup(Connection.@Nullable Dial dial) {
      this.dial = dial;
    }

    @Override
    protected void initChannel(Channel channel) {
      Connection connection = new Connection(Endpoint.this, channel, dial);
      connections.add(connection);
      channel.closeFuture().addListener(_ -> connections.remove(connection));
      if (dial == null) {
        channel.pipeline().addLast(new ParcelSlot(secrets()::delivered, followers));
      }
      channel.pipeline().addLast(tls.handler(dial != null, channel.alloc()), connection);
    }
  }
}
