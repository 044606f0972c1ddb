package dev.ratchet.readonly.source;

import dev.ratchet.model.Format;
import dev.ratchet.peer.trust.ClusterSecret;
import dev.ratchet.peer.trust.ServerCertificate;
import dev.ratchet.platform.Periodic;
import dev.ratchet.readonly.link.Allowance;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.CallThreads;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.readonly.link.LastWelcome;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.LinkTls;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.readonly.link.Waits;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.replication.record.Epochs;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.server.FollowerService;
import dev.ratchet.server.RemovedEnrolments;
import dev.ratchet.server.Server;
import dev.ratchet.server.ServingParts;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One serving run's service to read-only servers. The replication core knows nothing of them, and
 * their connections have a thread of their own, so no write waits for one. Any thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closes have no result.
public final class Source implements FollowerService {
  private static final System.Logger LOG = System.getLogger(Source.class.getName());
  private static final Duration SEEDS_REVIEW = Duration.ofSeconds(30);
  private static final Duration LONG_WORK = Duration.ofMinutes(30);

  /** How many servers of one enrolment are listed, since each chooses its own address. */
  static final int MOST_CLONES = 1000;

  final ServingParts run;
  final Configuration configuration;
  final RedactedJournal journal;
  final Frontier frontier;
  final Seeds seeds;
  final Permits permits;
  final Lock reviewTurns = new ReentrantLock(/* fair= */ true);

  /** Only to be used {@link #inBackground}. */
  final RedactedLayers layers;

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("followers", true), EpollIoHandler.newFactory());

  /** All seeds and layers share it. The server knows it by its name, and lets clients go first. */
  private final ScheduledExecutorService seedThread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("seed-send").daemon().factory());

  private final Map<Long, Allowance> allowances = new ConcurrentHashMap<>();

  /** Each follower's last link, by its enrolment and its address. */
  private final Map<Long, SequencedMap<String, FollowerLink>> listed = new HashMap<>();

  private volatile @Nullable OwnEnrolments own;

  public Source(ServingParts run) {
    this.run = run;
    configuration = new Configuration(run.directory());
    journal = new RedactedJournal(run);
    frontier = new Frontier(run);
    seeds = new Seeds(() -> Seed.make(run, journal, frontier), run.directory()::schema);
    permits = new Permits(run);
    layers = new RedactedLayers(run, journal, frontier);
    Periodic.schedule(seedThread, "idle-copies", SEEDS_REVIEW.toMillis(), seeds::dropIdle);
    Periodic.schedule(seedThread, "idle-layers", SEEDS_REVIEW.toMillis(), layers::dropIdle);
  }

  /** Empty until a read-only server has called the server's present run. */
  public static Optional<Source> of(Server server) {
    return server.followerService().map(Source.class::cast);
  }

  @Override
  public void admit(Channel channel, byte[] label) {
    loop.register(channel).addListener(_ -> CallThreads.start(() -> greet(channel, label)));
  }

  private void greet(Channel channel, byte[] label) {
    try {
      Credential.Label named = Credential.Label.decode(label);
      Optional<Enrolment> found = Enrolment.find(run.directory(), named).filter(own()::include);
      if (LastWelcome.in(label).orElse(null) instanceof LastWelcome last
          && found.filter(it -> it.certificate().equals(last.certificate())).isEmpty()
          && hasLost(last)) {
        channel
            .writeAndFlush(Unpooled.wrappedBuffer(last.answerWithProof(secret())))
            .addListener(ChannelFutureListener.CLOSE);
        return;
      }
      Enrolment enrolment = found.orElseThrow();
      if (enrolment.holdsIn(run.directory())
          && new RemovedEnrolments(run.server().config().credentials())
              .isRevived(enrolment.certificate(), run)) {
        throw new IOException("it is about to be removed again");
      }
      Link.accept(
          channel,
          LinkTls.ofSource(ServerCertificate.parse(enrolment.sourceKey()), enrolment.certificate()),
          allowances.computeIfAbsent(enrolment.id(), _ -> new Allowance()),
          new FollowerLink(this, named, enrolment));
    } catch (IOException | RuntimeException e) {
      // Anyone can cause this. A read-only server logs that it was turned away.
      LOG.log(Level.DEBUG, "turned away a read-only server", e);
      channel.close();
    }
  }

  /** A server that is open only for reads may lack any enrolment. */
  private boolean hasLost(LastWelcome last) throws IOException {
    return journal.askInTurn(replica ->
        replica.isPastGate()
            && last.mayPrecede(replica.ledger().epoch(), replica.ledger().roster().marks()));
  }

  private ClusterSecret secret() {
    return run.server().secret().current().inUse();
  }

  private OwnEnrolments own() throws IOException {
    OwnEnrolments known = own;
    if (known == null) {
      known = OwnEnrolments.of(run.server());
      own = known;
    }
    return known;
  }

  /** A server that an operator has opened for reads may lack any number of writes. */
  Messages.Welcome welcome(Credential.Label label, Enrolment enrolment, int followersFormat)
      throws IOException {
    ReplicaStatus status = journal.askInTurn(Replica::status);
    if (status.state() != ReplicaStatus.State.SERVING) {
      throw Refused.notNow("it has not passed its gate");
    }
    Epochs history =
        journal.askInTurn(replica ->
            LastWelcome.historyOf(replica.ledger().epochs(), replica.ledger().roster().marks()));
    return new Messages.Welcome(
        status.site(),
        status.servers().stream()
            .map(server -> new Messages.Listed(server.address(), server.site()))
            .toList(),
        Math.min(followersFormat, Format.NEWEST),
        own().cluster().toString(),
        run.handle().format(),
        history,
        new LastWelcome(label, history, enrolment.certificate()).digestOfProof(secret()));
  }

  <T> T inBackground(Callable<T> work) throws IOException {
    return Waits.on(seedThread.submit(work), LONG_WORK);
  }

  synchronized void list(FollowerLink link) {
    var clones = listed.computeIfAbsent(link.enrolment.id(), _ -> new LinkedHashMap<>());
    clones.putLast(link.address(), link);
    if (clones.size() > MOST_CLONES) {
      clones.pollFirstEntry().getValue().link().close();
    }
  }

  /** Those that follow this run, or once did. */
  public synchronized List<FollowerStatus> followers() {
    return listed.values().stream()
        .flatMap(clones -> clones.values().stream())
        .map(FollowerLink::status)
        .toList();
  }

  /** Passes on the request of someone who has proved the cluster secret. */
  public byte[] order(long enrolment, String address, Messages.Order order) throws IOException {
    return linkOf(enrolment, address).call(Call.ORDER, order.encode(), LONG_WORK).array();
  }

  private synchronized Link linkOf(long enrolment, String address) throws IOException {
    return Optional.ofNullable(listed.get(enrolment))
        .map(clones -> clones.get(address))
        .orElseThrow(() -> new IOException(address + " does not follow this server"))
        .link();
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    seedThread.execute(layers::close);
    seedThread.shutdown();
    seeds.close();
  }
}
