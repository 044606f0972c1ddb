package dev.ratchet.peer;

import dev.ratchet.peer.Greeting.Purpose;
import dev.ratchet.replication.port.Network;
import dev.ratchet.replication.wire.Message;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The peer port of one run. Open a new one for each run: links, TLS state and random state then end
 * with the run. The {@link Network} methods belong to the replica's thread; the rest are safe on
 * any.
 */
public final class PeerNetwork implements Network, AutoCloseable {
  /** A NAT or a relay may drop a connection, or begin to listen just after this server does. */
  private static final int OWN_ADDRESS_DIALS = 8;

  private static final Duration REDIAL_PAUSE = Duration.ofMillis(250);

  private final String address;
  private final LinkEvents events;
  private final Endpoint endpoint;
  private final FileLinks files;
  private final AtomicLong lastNumber = new AtomicLong();
  private final Map<Long, PeerLink> links = new ConcurrentHashMap<>();
  private final Map<String, OutgoingCalls> calls = new HashMap<>();
  private final Map<Topic, CallHandler> handlers = new ConcurrentHashMap<>();
  private final List<PeerLink> unflushed = new ArrayList<>();
  private @Nullable LinkLoop ownLoop;
  private volatile FileLink.End seeds = _ -> {};
  private volatile FileLink.End layers = _ -> {};

  private PeerNetwork(PeerSettings settings, LinkEvents events) throws IOException {
    this.address = settings.address();
    this.events = events;
    this.endpoint = new Endpoint(settings, this::accept);
    this.files = new FileLinks(endpoint);
  }

  /** Loads the native libraries. A start is quicker if a spare thread calls this first. */
  public static void preload() {
    Thread.ofPlatform().name("load-epoll").daemon().start(Epoll::ensureAvailability);
    Thread.ofPlatform().name("load-tls").daemon().start(PeerNetwork::listJdkCiphers);
    OpenSsl.ensureAvailability();
  }

  /** Netty asks this of the JDK after it has loaded BoringSSL, and the first time is slow. */
  private static void listJdkCiphers() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[0], null);
      var _ = context.getDefaultSSLParameters();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Listens at once, so events may arrive before this returns. */
  public static PeerNetwork open(PeerSettings settings, LinkEvents events) throws IOException {
    PeerNetwork network = new PeerNetwork(settings, events);
    network.endpoint.listen();
    return network;
  }

  /**
   * Dials the advertised address, and throws unless this very network answers.
   *
   * @throws SocketTimeoutException if nothing answered in time, as can happen on a starved host
   */
  public void checkOwnAddress() throws IOException {
    for (int dials = 1; ; dials++) {
      long began = System.nanoTime();
      Probe probe = new Probe();
      endpoint.dial(address, Purpose.PROBE, probe);
      try {
        Greeting answer = probe.answer.join();
        if (answer.nonce() == endpoint.greeting(Purpose.PROBE).nonce()) {
          return;
        }
        throw new IOException(notHere("another server answers there, as " + answer.address()));
      } catch (CompletionException e) {
        String text = notHere(e.getCause() == null ? e.toString() : "" + e.getCause().getMessage());
        // Judged by the clock: when the accepting end gives up first, this end sees a plain close.
        if ((System.nanoTime() - began) / 1_000_000 >= Endpoint.CONNECT_TIMEOUT_MILLIS) {
          throw new SocketTimeoutException(text);
        } else if (dials == OWN_ADDRESS_DIALS) {
          throw new IOException(text);
        }
        LockSupport.parkNanos(REDIAL_PAUSE.toNanos());
      }
    }
  }

  /** Whether a dial of the address reaches a server that calls itself so. It blocks. */
  public boolean leadsToItsServer(String peer) {
    return endpoint.runAt(peer).join().isPresent();
  }

  private String notHere(String problem) {
    return "the advertised address " + address + " does not lead to this server: " + problem;
  }

  /** Dials a server for a seed, and runs the receiver on a thread that ends with this network. */
  public CompletableFuture<Void> fetchSeed(String source, FileLink.End receiver) {
    return files.run(receiver, files.dial(source, Purpose.SEED));
  }

  public void serveSeeds(FileLink.End sender) {
    seeds = sender;
  }

  /** Dials a server of format 4 or later for its layers. The caller closes the link. */
  public FileLink openForLayers(String source) {
    return files.dial(source, Purpose.LAYERS);
  }

  public void serveLayers(FileLink.End sender) {
    layers = sender;
  }

  /**
   * Asks a server over a connection that is kept for all calls to it. The call fails if that server
   * is out of reach, does not serve the topic, or takes five seconds.
   */
  public CompletableFuture<byte[]> call(String peer, Topic topic, byte[] request) {
    return callsTo(peer).call(topic, request);
  }

  /** The taker gets each read-only server's label, and its connection with no event loop. */
  public void serveFollowers(BiConsumer<Channel, byte[]> taker) {
    endpoint.followers = taker;
  }

  /** Puts something into a peer's {@link ParcelSlot}. It blocks, and gets no answer. */
  public void deliver(String peer, byte[] content) throws IOException {
    if (!isBlocked(peer)) {
      ParcelSlot.send(peer, content);
    }
  }

  public boolean isBlocked(String peer) {
    return endpoint.isBlocked(peer);
  }

  public void serve(Topic topic, CallHandler handler) {
    handlers.put(topic, handler);
  }

  private synchronized OutgoingCalls callsTo(String peer) {
    OutgoingCalls open = calls.get(peer);
    if (open == null || open.hasEnded()) {
      open = new OutgoingCalls();
      calls.put(peer, open);
      endpoint.dial(peer, Purpose.CALLS, open);
    }
    return open;
  }

  /**
   * For the replica's thread, which must keep the loop running from now on, and close this network.
   * Each link moves there at its next flush.
   *
   * @param mayWait is asked just before the loop waits
   */
  public LinkLoop takeOverLinks(BooleanSupplier mayWait) {
    ownLoop = new LinkLoop(mayWait);
    return ownLoop;
  }

  /** Live counters by advertised address. */
  public Map<String, PeerBytes> traffic() {
    return endpoint.traffic();
  }

  @Override
  public long connect(String peer) {
    long number = lastNumber.incrementAndGet();
    endpoint.dial(peer, Purpose.LINK, new PeerLink(number, events, links));
    return number;
  }

  @Override
  public void send(long number, Message message, boolean betweenSites) {
    PeerLink link = links.get(number);
    if (link != null && link.queue(message, betweenSites)) {
      unflushed.add(link);
    }
  }

  @Override
  public void flush() {
    unflushed.removeIf(link -> link.flush(ownLoop));
  }

  @Override
  public boolean isArriving(long number) {
    return links.get(number) instanceof PeerLink link && link.isArriving();
  }

  @Override
  public void close(long number) {
    PeerLink link = links.remove(number);
    if (link != null) {
      link.abandon();
    }
  }

  /** Drops every link and copy, and returns once the port is free. No event follows. */
  @Override
  public void close() {
    links.clear();
    if (ownLoop != null) {
      ownLoop.close();
    }
    endpoint.close();
  }

  private Conversation accept(Greeting caller) {
    return switch (caller.purpose()) {
      case LINK -> new PeerLink(lastNumber.incrementAndGet(), events, links);
      case SEED -> files.accept(caller, "a seed", seeds);
      case LAYERS -> files.accept(caller, "layers", layers);
      case LANE -> files.acceptLane(caller);
      case PROBE, SWEEP, JOURNAL, NAMESAKE -> new Probe();
      case CALLS -> new IncomingCalls(handlers);
    };
  }
}
