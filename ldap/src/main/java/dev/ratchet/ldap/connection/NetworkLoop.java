package dev.ratchet.ldap.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.ratchet.ldap.serving.LdapMetrics;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.serving.SlowRequests;
import dev.ratchet.ldap.wire.BerWriter;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One network thread. A turn reads from every ready socket, then reads the generation token, and
 * only then serves the connections. Nothing else answers a request, so every request has a token
 * read between its arrival and its answer, and one read serves the whole turn.
 */
public final class NetworkLoop extends LoopWithRelief {
  private static final int SCRATCH_BYTES = 2 * BerWriter.CHUNK_BYTES;

  /** The kernel may date a socket's input no more finely than this. */
  private static final long KERNEL_TICK_NANOS = MILLISECONDS.toNanos(10);

  final LdapMetrics.Recorder recorder;
  final Set<ClientConnection> connections = ConcurrentHashMap.newKeySet();

  /** Where the connection that is being served writes. Empty between connections. */
  BerWriter scratch = new BerWriter(SCRATCH_BYTES);

  /** The thread's last look at the clock, as its turn began or as it answered a request. */
  long clockNanos;

  private final SlowRequests slow;
  private final EpollTcpInfo tcpInfo = new EpollTcpInfo();
  private long lastTurnNanos = System.nanoTime();
  private long sinceLastTurnNanos;

  private final ArrayDeque<ClientConnection> ready = new ArrayDeque<>();

  private final ArrayDeque<ResponseBuffer> audited = new ArrayDeque<>();

  public NetworkLoop(
      IoEventLoopGroup parent, Executor executor, IoHandlerFactory io, LdapMetrics metrics) {
    super(parent, executor, io);
    recorder = metrics.newRecorder();
    slow = metrics.slow;
  }

  /** How long a socket's newest input waited for this turn, if that is long enough to matter. */
  long waitInSocket(EpollSocketChannel socket) {
    if (sinceLastTurnNanos < KERNEL_TICK_NANOS || !socket.isOpen()) {
      return 0;
    }
    long age = MILLISECONDS.toNanos(socket.tcpInfo(tcpInfo).lastDataRecv());
    return age <= KERNEL_TICK_NANOS ? 0 : Math.max(0, age - (System.nanoTime() - lastTurnNanos));
  }

  void enqueue(ClientConnection connection) {
    ready.add(connection);
  }

  /** One write of the audit log serves the whole turn. */
  void flushAtEndOfTurn(ResponseBuffer responses) {
    audited.add(responses);
  }

  /** Leaves the present scratch to the connection that filled it. */
  void replaceScratch() {
    scratch = new BerWriter(SCRATCH_BYTES);
  }

  public void sweep() {
    long now = System.nanoTime();
    for (ClientConnection connection : List.copyOf(connections)) {
      connection.sweep(now);
    }
  }

  public void wakeConnections() {
    connections.forEach(ClientConnection::wake);
  }

  public boolean mayBeWriting() {
    return connections.stream().anyMatch(ClientConnection::mayBeWriting);
  }

  public void sendClientsAway() {
    List.copyOf(connections).forEach(ClientConnection::sendAway);
  }

  public void closeConnections() {
    for (ClientConnection connection : List.copyOf(connections)) {
      connection.abort();
    }
    audited.clear(); // The next run has another audit log.
  }

  @Override
  protected boolean hasTasks() {
    return !ready.isEmpty() || !audited.isEmpty() || super.hasTasks();
  }

  @Override
  protected void afterRunningAllTasks() {
    super.afterRunningAllTasks();
    long turnStart = ready.isEmpty() ? 0 : System.nanoTime();
    if (!ready.isEmpty()) {
      sinceLastTurnNanos = turnStart - lastTurnNanos;
      lastTurnNanos = turnStart;
      clockNanos = turnStart;
      slow.look(turnStart);
    }
    @Nullable ServingRun checked = null;
    boolean current = false;
    for (int left = ready.size(); left > 0; left--) {
      ClientConnection connection = ready.remove();
      if (connection.run != checked && connection.run.mayAnswer()) {
        checked = connection.run;
        current = checked.replica.isCurrent();
        checked.diskWatch.look();
      }
      if (connection.run == checked) {
        connection.serve(turnStart, current);
        scratch.clear(); // What a failed connection left must not reach the next one.
      } else {
        connection.abort();
      }
    }
    if (!audited.isEmpty()) {
      flushAudited();
    }
  }

  private void flushAudited() {
    Optional<CompletableFuture<Void>> written =
        stepOutFor(audited.element().security.audit()::writeLinesHere);
    while (audited.poll() instanceof ResponseBuffer responses) {
      written.ifPresent(responses::linesAreIn);
      responses.flushOnceAudited();
    }
  }
}
