package dev.ratchet.admin.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * The admin port's connections. One thread reads and writes them all, so a slow client holds no
 * thread, and only a whole request reaches a worker.
 */
public final class HttpPort implements AutoCloseable {
  /** A stranger's connection holds at most about 100 kB of request, and one answer. */
  static final int MAX_CONNECTIONS = 512;

  private static final int BACKLOG = 1024;
  private static final int MAX_LINE_BYTES = 32 << 10;
  private static final int MAX_HEADER_BYTES = 32 << 10;

  /** Keeps the kernel from queueing megabytes for a client that does not read. */
  private static final long MAX_UNSENT_BYTES = 256 << 10;

  /** Who serves a request. Each lane has its own threads, so a flood in one delays no other. */
  public record Lane(String name, int threads, boolean signedIn) {
    /** Answered on the port's own thread, so it must not wait for anything. */
    public static final Lane INSTANT = new Lane("instant", 0, false);

    public static final Lane READINESS = new Lane("readiness", 2, false);
    public static final Lane PUBLIC = new Lane("public", 2, false);
    public static final Lane SIGN_IN = new Lane("sign-in", 16, false);

    /** Only these requests may be large, and their connections are never closed to make room. */
    public static final Lane ADMINISTRATOR = new Lane("administrator", 64, true);

    /** Each account with a lesser role has its own, so it can hold up nobody else. */
    public static Lane of(String account) {
      return new Lane("account " + account, 8, true);
    }
  }

  public interface Handler {
    /** Called on the port's thread, before the body has arrived. */
    Lane lane(AdminRequest head);

    /** Names the sender of a large body before that is read, or throws if she may send none. */
    default String administrator(AdminRequest head) {
      throw new HttpRefusal(413, "this server takes no large request");
    }

    void handle(AdminRequest request, AdminResponse response);
  }

  final BodyRoom room;
  private final Handler handler;
  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("admin-port", true), EpollIoHandler.newFactory());
  private final Map<Lane, ThreadPoolExecutor> workers = new ConcurrentHashMap<>();

  /** The one whose last request began longest ago comes first. Only the port's thread uses it. */
  private final SequencedSet<HttpConnection> connections = new LinkedHashSet<>();

  public HttpPort(Handler handler) {
    this(handler, new BodyRoom(BodyRoom.MAX_BODY_BYTES));
  }

  HttpPort(Handler handler, BodyRoom room) {
    this.room = room;
    this.handler = handler;
  }

  /** Without {@code tls} it speaks plain HTTP. Returns the port's number. */
  public int listen(InetSocketAddress address, @Nullable Supplier<SSLEngine> tls)
      throws IOException {
    return bind(address, tls == null ? null : () -> new SslHandler(tls.get()));
  }

  /** Plain HTTP, or HTTPS for a client that asks for it. */
  public int listenForEither(InetSocketAddress address, Supplier<SSLEngine> tls)
      throws IOException {
    return bind(address, () -> new TlsIfAsked(tls));
  }

  private int bind(InetSocketAddress address, @Nullable Supplier<ChannelHandler> tls)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    admit(channel, tls);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(bound.cause().getMessage(), bound.cause());
    }
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  Handler handler() {
    return handler;
  }

  Lane begin(HttpConnection connection, AdminRequest head) {
    if (connections.remove(connection)) {
      connections.add(connection);
    }
    Lane lane = handler.lane(head);
    return lane.equals(Lane.ADMINISTRATOR) && !hasRoomIn(lane) ? Lane.PUBLIC : lane;
  }

  /** Whether one more request in this lane may have more than a stranger's body. */
  boolean hasRoomIn(Lane lane) {
    return lane.signedIn
        && connections.stream().filter(each -> each.isIn(lane)).count()
            < Lane.ADMINISTRATOR.threads;
  }

  /** A connection has one answer at a time and withdraws it on closing, which bounds the queues. */
  void execute(Lane lane, Runnable task) {
    if (lane.equals(Lane.INSTANT)) {
      loop.execute(task); // After the present read, so that requests sent ahead count as such.
    } else {
      workers.values().removeIf(pool -> pool.getPoolSize() == 0 && pool.getQueue().isEmpty());
      workers.computeIfAbsent(lane, HttpPort::newWorkers).execute(task);
    }
  }

  /** False if it has begun. */
  boolean withdraw(Lane lane, Runnable task) {
    return workers.get(lane) instanceof ThreadPoolExecutor pool && pool.remove(task);
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    workers.values().forEach(ThreadPoolExecutor::shutdownNow);
  }

  private void admit(SocketChannel channel, @Nullable Supplier<ChannelHandler> tls) {
    if (tls != null) {
      channel.pipeline().addLast(tls.get());
    }
    var limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES);
    HttpConnection connection = new HttpConnection(this, channel);
    channel
        .pipeline()
        .addLast(new HttpRequestDecoder(limits), new HttpResponseEncoder(), connection);
    connections.add(connection);
    channel.closeFuture().addListener(_ -> connections.remove(connection));
    if (connections.size() > MAX_CONNECTIONS) {
      makeRoom();
    }
  }

  /** Closes the stalest connection of the host that has most, so that a flood displaces itself. */
  private void makeRoom() {
    Map<String, List<HttpConnection>> byHost = new LinkedHashMap<>();
    for (HttpConnection each : connections) {
      if (!each.servesAdministrator()) {
        byHost.computeIfAbsent(each.clientAddress(), _ -> new ArrayList<>()).add(each);
      }
    }
    HttpConnection stalest =
        Collections.max(byHost.values(), Comparator.comparingInt(List::size)).getFirst();
    connections.remove(stalest);
    stalest.drop();
  }

  private static ThreadPoolExecutor newWorkers(Lane lane) {
    var pool =
        new ThreadPoolExecutor(
            lane.threads,
            lane.threads,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("admin-", 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
