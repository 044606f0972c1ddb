package dev.ratchet.ldap;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.changelog.LogSource;
import dev.ratchet.directory.Directory;
import dev.ratchet.ldap.capacity.ClientMemory;
import dev.ratchet.ldap.connection.Admission;
import dev.ratchet.ldap.connection.ClientConnection;
import dev.ratchet.ldap.connection.FairShares;
import dev.ratchet.ldap.connection.NetworkLoop;
import dev.ratchet.ldap.connection.Origin;
import dev.ratchet.ldap.connection.ProxyHeader;
import dev.ratchet.ldap.connection.Reclaimer;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.operation.ForwardedUpdates;
import dev.ratchet.ldap.operation.RelayedUpdate;
import dev.ratchet.ldap.serving.LdapMetrics;
import dev.ratchet.ldap.serving.Relay;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.Limits;
import dev.ratchet.ldap.tls.LdapCertificate;
import dev.ratchet.ldap.tls.Protection;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.model.Invariant;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.platform.CollectorPauses;
import dev.ratchet.platform.Periodic;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.security.Security;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.Requester;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import org.jspecify.annotations.Nullable;

/**
 * The LDAP front end of one process. Constructing it does the slow work and binds nothing, so it
 * can overlap the gate. Each serving run lasts from {@link #open} to {@link #dropClients}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Periodic tasks and closes have no result.
public final class LdapServer implements AutoCloseable {
  /** A shift change, or a failover, brings thousands of connections at once. */
  private static final int ACCEPT_BACKLOG = 8_192;

  /** Netty would take one, and a busy thread's turn lasts tens of milliseconds. */
  private static final int ACCEPTS_A_TURN = 64;

  private final LdapSettings settings;
  private volatile Limits limits;
  private final ClientMemory memory;
  private final LdapMetrics metrics = new LdapMetrics();
  private final List<NetworkLoop> loops = new ArrayList<>();
  private final @Nullable LdapCertificate certificates;
  private final MultiThreadIoEventLoopGroup group;
  private final ScheduledExecutorService chores =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("ldap-chores").daemon().factory());

  /** The chores use the disk, which may hang. */
  private final ScheduledExecutorService door =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("ldap-door").daemon().factory());

  private final Admission admission;
  private final ScheduledFuture<?> slowLog;
  private volatile @Nullable ServingRun run;
  private InetSocketAddress address;
  private @Nullable InetSocketAddress tlsAddress;

  public LdapServer(LdapSettings settings) throws IOException {
    this(settings, new ClientMemory(Runtime.getRuntime().maxMemory() / 3));
  }

  LdapServer(LdapSettings settings, ClientMemory memory) throws IOException {
    this.memory = memory;
    this.settings = settings;
    limits = settings.limits();
    address = settings.ldap();
    tlsAddress = settings.ldaps();
    certificates = settings.tls() == null ? null : new LdapCertificate(settings.tls());
    if (certificates != null) {
      Periodic.schedule(chores, "tls-certificate", 1000, certificates::reloadIfChanged);
    }
    group =
        new MultiThreadIoEventLoopGroup(
            settings.threads(),
            new DefaultThreadFactory("ldap", true),
            EpollIoHandler.newFactory()) {
          @Override
          protected IoEventLoop newChild(Executor executor, IoHandlerFactory io, Object... args) {
            return new NetworkLoop(this, executor, io, metrics);
          }
        };
    group.forEach(loop -> loops.add((NetworkLoop) loop));
    loops.forEach(loop -> Periodic.schedule(loop, "connections", 1000, loop::sweep));
    Periodic.schedule(
        chores,
        "hung-loops",
        NetworkLoop.LOOK_MILLIS,
        () -> loops.forEach(NetworkLoop::lookForHang));
    admission = new Admission(loops, metrics, () -> limits.maxConnections());
    Periodic.schedule(door, "fair-shares", Admission.PASS_MILLIS, admission::pass);
    Periodic.schedule(door, "ldap-ports", ReplicaHandle.LOOK_MILLIS, this::followReplica);

    Reclaimer reclaimer = new Reclaimer(memory, loops);
    Periodic.schedule(chores, "reclaimer", Reclaimer.PASS_MILLIS, reclaimer::pass);
    chores.schedule(() -> metrics.slow.watch(CollectorPauses.ofThisProcess()), 2, SECONDS);
    slowLog =
        chores.scheduleWithFixedDelay(
            new Periodic("slow-requests", chores::isShutdown, this::logSlowRequests)::attempt,
            5,
            5,
            SECONDS);
  }

  private void logSlowRequests() {
    for (String line : metrics.slow.report(operation -> metrics.latency(operation).meanNanos())) {
      System.getLogger(LdapServer.class.getName()).log(System.Logger.Level.INFO, line);
    }
  }

  /** For a front end whose requests are made up. */
  public void logNoSlowRequests() {
    slowLog.cancel(false);
  }

  /** Replaces the limits, for open connections too. */
  public synchronized void limit(Limits next) {
    limits = next;
    if (run instanceof ServingRun serving) {
      serving.limits = next;
    }
  }

  /** Binds the ports and serves. If a port cannot be bound, none stays open. */
  public void open(Directory directory, Security security, ReplicaHandle replica)
      throws IOException {
    open(directory, security, replica, null);
  }

  /** The same. A read-only server has a relay. */
  public void open(
      Directory directory, Security security, ReplicaHandle replica, @Nullable Relay relay)
      throws IOException {
    open(directory, security, replica, relay, null);
  }

  /** The same. A full server has a change log. */
  public synchronized void open(
      Directory directory,
      Security security,
      ReplicaHandle replica,
      @Nullable Relay relay,
      @Nullable LogSource changeLog)
      throws IOException {
    Invariant.check(run == null, "the LDAP ports are opened once for each run");
    ServingRun next =
        new ServingRun(directory, security, replica, settings, certificates, metrics, memory);
    next.relayWith(relay);
    next.serverEntries.changeLog = changeLog;
    run = next;
    next.limits = limits;
    // An idle connection has to be seen idle, or its next write would pass for an old one.
    next.pauses.onPause(() -> loops.forEach(loop -> loop.execute(loop::wakeConnections)));
    try {
      listen(next);
    } catch (IOException e) {
      dropClients();
      throw e;
    }
    replica.owner().serve(security.route().service(new ForwardedUpdates(next)));
  }

  /**
   * Closes the ports and connections while the replica cannot serve, since stock clients move to
   * another server for nothing less. See journal/sending-clients-away.md.
   */
  private synchronized void followReplica() throws IOException {
    ServingRun serving = run;
    if (serving == null || serving.isStopped()) {
      return;
    }
    boolean away = serving.replica.cannotServe();
    if (away && !serving.sendsClientsAway) {
      sendClientsAway(serving);
      logLater(Level.WARNING, "this server cannot serve, so its LDAP port is closed until it can");
    } else if (!away && serving.sendsClientsAway && serving.mayAnswer()) {
      serving.closePorts().forEach(Future::syncUninterruptibly);
      serving.sendsClientsAway = false;
      try {
        listen(serving);
      } catch (IOException e) {
        sendClientsAway(serving);
        throw e;
      }
      logLater(Level.INFO, "this server can serve again, and its LDAP port is open");
    }
  }

  private void sendClientsAway(ServingRun serving) {
    serving.sendsClientsAway = true;
    serving.closePorts();
    loops.forEach(loop -> loop.execute(loop::sendClientsAway));
  }

  /** The log may be on the disk that hangs. */
  private void logLater(Level level, String text) {
    chores.execute(() -> System.getLogger(ServerLog.EVENTS).log(level, text));
  }

  /** Whether a serving run has closed its ports, until it can serve again. */
  public boolean sendsClientsAway() {
    return run instanceof ServingRun serving && serving.sendsClientsAway;
  }

  /**
   * Unbinds the ports and closes every connection. When it returns, no thread of the front end uses
   * the run's directory any more. It does not wait for writes that were already submitted.
   */
  public synchronized void dropClients() {
    ServingRun ending = run;
    if (ending == null) {
      return;
    }
    run = null;
    ending.pauses.onPause(() -> {});
    ending.stop().forEach(Future::syncUninterruptibly);
    loops.stream()
        .map(loop -> loop.submit(loop::closeConnections))
        .toList()
        .forEach(Future::syncUninterruptibly);
    ending.disk.close();
    ending.pool.close();
    if (certificates != null) {
      certificates.forgetSessions();
    }
  }

  /** Whether an update of some client has yet to be answered. It waits for the network threads. */
  public boolean mayBeWriting() {
    return loops.stream()
        .anyMatch(loop -> loop.submit(loop::mayBeWriting).syncUninterruptibly().getNow());
  }

  /** Makes a write that a read-only server has passed on. */
  public CompletableFuture<LdapReply> carryOut(
      Caller caller, byte[] message, byte @Nullable [] judged, Requester requester) {
    return run()
        .map(open -> RelayedUpdate.carryOut(open, caller, message, judged, requester))
        .orElseGet(() -> CompletableFuture.completedFuture(LdapReply.of(closed())));
  }

  private static LDAPException closed() {
    return new LDAPException(
        ResultCode.UNAVAILABLE, "the LDAP port is closed; nothing was written");
  }

  public Optional<X509Certificate> certificate() {
    return tls().map(checked -> checked.shown().chain().getFirst());
  }

  public Optional<LdapCertificate> tls() {
    return Optional.ofNullable(certificates);
  }

  synchronized Optional<ServingRun> run() {
    return Optional.ofNullable(run);
  }

  /** Whether it is at {@code max-connections}, or has just been. */
  public boolean isFull() {
    return admission.isFull();
  }

  public List<FairShares.User> largestUsers(int most) {
    return FairShares.largest(loops, most);
  }

  public LdapMetrics metrics() {
    return metrics;
  }

  /** The {@code ldap://} address, with the real port once it has been open. */
  public synchronized InetSocketAddress address() {
    return address;
  }

  public synchronized @Nullable InetSocketAddress tlsAddress() {
    return tlsAddress;
  }

  @Override
  public void close() {
    dropClients();
    chores.shutdown();
    door.shutdown();
    group.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
  }

  private void listen(ServingRun serving) throws IOException {
    address = listen(serving, address, false);
    if (tlsAddress != null) {
      tlsAddress = listen(serving, tlsAddress, true);
    }
  }

  private InetSocketAddress listen(ServingRun run, InetSocketAddress where, boolean encrypted)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(group)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(ACCEPTS_A_TURN))
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(BerWriter.CHUNK_BYTES / 2, BerWriter.CHUNK_BYTES))
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    accept(run, channel, encrypted);
                  }
                })
            .bind(where)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen for LDAP on %s:%d: %s"
              .formatted(where.getHostString(), where.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
    Channel listener = bound.channel();
    run.addListener(listener);
    return (InetSocketAddress) listener.localAddress();
  }

  private void accept(ServingRun run, SocketChannel channel, boolean encrypted) {
    if (!admission.admits()) {
      BerWriter notice = new BerWriter(128);
      if (!encrypted) {
        LdapReply.writeNotice(
            ResultCode.BUSY,
            "the limit of " + admission.limit() + " connections is reached",
            notice);
      }
      channel.writeAndFlush(Unpooled.wrappedBuffer(notice.toArray()));
      channel.close();
      return;
    }
    channel.closeFuture().addListener(_ -> metrics.open.decrementAndGet());
    Origin sender = Origin.of(channel.remoteAddress().getAddress());
    if (settings.balancers().include(channel.remoteAddress())) {
      ProxyHeader.await(channel, sender, client -> serve(run, channel, client, encrypted));
    } else {
      serve(run, channel, sender, encrypted);
    }
  }

  private void serve(ServingRun run, SocketChannel channel, Origin origin, boolean encrypted) {
    if (encrypted && certificates != null) {
      channel
          .pipeline()
          .addLast(
              Protection.tlsHandler(
                  certificates.context(), channel, run.security.sasl().takesCertificates()));
    }
    channel.pipeline().addLast(new ClientConnection(run, channel, origin, encrypted));
  }
}
