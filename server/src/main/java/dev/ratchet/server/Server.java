package dev.ratchet.server;

import dev.ratchet.directory.Directory;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.Folder;
import dev.ratchet.ldap.LdapServer;
import dev.ratchet.ldap.serving.LdapMetrics;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.peer.PeerBytes;
import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.peer.Topic;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.StartStep;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.ReplicaEvent;
import dev.ratchet.security.Security;
import dev.ratchet.server.config.ClusterSettings;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.history.HistoryService;
import dev.ratchet.server.setup.KeyringFile;
import dev.ratchet.server.setup.OwnKeys;
import dev.ratchet.server.setup.Setup;
import dev.ratchet.server.token.GenerationToken;
import dev.ratchet.server.warmup.WarmUp;
import dev.ratchet.transfer.storage.Storage;
import dev.ratchet.write.Writer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A server process: what outlasts its runs, and the way in for administration. Any thread. */
public final class Server implements ServerProcess {
  private final long startNanos = System.nanoTime();
  private final Config config;
  private final ClusterSettings clusterSettings;
  private final Setup setup;
  private final GenerationToken token;
  private final StartStep<LdapServer> ldap;
  private final KeyringFile keyring;
  private final OwnKeys ownKeys;
  private final Supervisor supervisor;
  private final WarmUp warmUp;
  private final CompletableFuture<Void> served = new CompletableFuture<>();
  final Yielding yielding = new Yielding(this);
  volatile @Nullable Function<ServingParts, FollowerService> followerServices;
  volatile Supplier<Clients> clients = () -> Clients.UNKNOWN;

  private Server(Config config, WarmUp warmUp) throws IOException {
    this.config = config;
    clusterSettings = new ClusterSettings(config);
    setup = new Setup(config);
    token = GenerationToken.of(config.tokenSources());
    token.checkReadable();
    keyring = new KeyringFile(config.credentials());
    ownKeys = new OwnKeys(config.data(), config.credentials());
    ldap = StartStep.start("open-ldap", () -> new LdapServer(setup.ldap()));
    supervisor = new Supervisor(this);
    this.warmUp = warmUp;
  }

  /** Returns before the disk is open; a fault found later comes out of {@link #awaitEnd}. */
  public static Server start(Config config) throws IOException {
    return start(config, new WarmUp(WarmUp.Terms.USUAL));
  }

  /** The same. The server starts and closes the warm-up. */
  public static Server start(Config config, WarmUp warmUp) throws IOException {
    Server server = new Server(config, warmUp);
    server.supervisor.start();
    server.keyring.follow();
    warmUp.start(() -> server.setup.ldap().tls());
    return server;
  }

  @Override
  public void awaitEnd() throws IOException {
    supervisor.awaitEnd();
  }

  /** Completes when the LDAP port first opens. */
  public CompletableFuture<Void> firstServing() {
    return served.copy();
  }

  @Override
  public Config config() {
    return config;
  }

  /** A sentence for each configured peer that serves another cluster under the same credentials. */
  public List<String> twinAlarms() {
    return supervisor.run().map(run -> run.twins().alarms()).orElse(List.of());
  }

  public ClusterSettings clusterSettings() {
    return clusterSettings;
  }

  /** Puts to use those of the cluster's settings that need no restart. */
  void followSettings(Directory directory) {
    clusterSettings.follow(directory);
    ldap().limit(setup.limits());
  }

  public KeyringFile secret() {
    return keyring;
  }

  /** Takes a step of a rotation. See {@link KeyringFile#adopt}. */
  public void adoptSecret(Keyring next, boolean deciding) throws IOException {
    keyring.adopt(next, deciding);
    supervisor.run().ifPresent(run -> run.secrets().reviewSoon());
  }

  public OwnKeys ownKeys() {
    return ownKeys;
  }

  /** For the replica's thread. */
  public SecretHolders secretHolders(Replica replica) {
    return new SecretHolders(replica.ledger().roster(), keyring.current());
  }

  /** This server's name and URLs, as in its server entry. */
  public String details() {
    return setup.details(config.address());
  }

  /** Whether it has passed the gate. Its LDAP port is then open, unless it is drained. */
  public boolean serving() {
    return supervisor.run().filter(Run::serving).isPresent();
  }

  /** The drain of the current run. */
  public Optional<Drain> drain() {
    return supervisor.run().map(Run::drain);
  }

  public Drain.Stage drainStage() {
    return drain().filter(_ -> serving()).map(Drain::stage).orElse(Drain.Stage.NONE);
  }

  /** Runs on the replica's thread. It fails with {@link IllegalStateException} between runs. */
  public <T> CompletableFuture<T> ask(Function<Replica, T> question) {
    return ask(supervisor.run(), question);
  }

  <T> CompletableFuture<T> ask(Optional<Run> asked, Function<Replica, T> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    ReplicaEvent event =
        new ReplicaEvent() {
          @Override
          public void deliver(Replica replica) {
            try {
              answer.complete(question.apply(replica));
            } catch (RuntimeException e) {
              answer.completeExceptionally(e);
            }
          }

          @Override
          public void drop() {
            answer.completeExceptionally(new IllegalStateException(supervisor.condition()));
          }
        };
    asked.ifPresentOrElse(run -> run.events().post(event), event::drop);
    return answer;
  }

  /** The open store, also at the gate, where it may be stale. It closes with its run. */
  public Optional<Directory> directory() {
    return supervisor.run().flatMap(Run::storage).flatMap(Storage::directory);
  }

  public Optional<ReplicaHandle> handle() {
    return supervisor.run().filter(Run::serving).flatMap(Run::handle);
  }

  public Optional<Security> security() {
    return supervisor.run().filter(Run::serving).flatMap(Run::security);
  }

  /** Null if nothing is audited. */
  public @Nullable Path auditLog() {
    return setup().auditLog();
  }

  /** For the server's own writes, which no rights limit. */
  public Optional<Writer> writer() {
    return supervisor.run().filter(Run::serving).flatMap(Run::writer);
  }

  public Optional<ServingParts> servingParts() {
    return supervisor.run().filter(Run::serving).map(run -> new ServingParts(this, run));
  }

  public Optional<HistoryService> history() {
    return supervisor.run().flatMap(Run::history);
  }

  /** Without this, read-only servers are turned away. */
  public void serveFollowersWith(Function<ServingParts, FollowerService> services) {
    followerServices = services;
  }

  public Optional<FollowerService> followerService() {
    return supervisor.run().flatMap(run -> run.followers().service());
  }

  public LdapMetrics ldapMetrics() {
    return ldap().metrics();
  }

  /** Whether a dial of the address reaches a server that calls itself so. It blocks. */
  public boolean reaches(String address) {
    return supervisor
        .run()
        .flatMap(Run::network)
        .filter(it -> it.leadsToItsServer(address))
        .isPresent();
  }

  /** Sets what this server tells a mate that calls {@link #clientsOf}. It must not wait. */
  public void tellMates(Supplier<Clients> own) {
    clients = own;
  }

  /** Asks another server. It fails if that is out of reach. */
  public CompletableFuture<Clients> clientsOf(String address) {
    return supervisor
        .run()
        .flatMap(Run::network)
        .map(network ->
            network.call(address, Topic.TAKES_CLIENTS, new byte[0]).thenApply(Clients::decode))
        .orElseGet(() -> CompletableFuture.completedFuture(Clients.UNKNOWN));
  }

  /** This run's bytes by peer address. */
  public Map<String, PeerBytes> traffic() {
    return supervisor.run().flatMap(Run::network).map(PeerNetwork::traffic).orElse(Map.of());
  }

  /** Figures of the process and the disk, under names that suit Prometheus. */
  public Map<String, Long> counters() {
    Map<String, Long> counters = new TreeMap<>();
    counters.put("uptime_seconds", uptimeMillis() / 1000);
    counters.put("runs_total", supervisor.runs());
    counters.put("run_failures_total", supervisor.failures());
    counters.put("damage_found_total", supervisor.damageFound());
    counters.put("scrubbed_bytes_total", supervisor.scrubbedBytes());
    long sent = 0;
    long received = 0;
    for (PeerBytes traffic : traffic().values()) {
      sent += traffic.sentBytes();
      received += traffic.receivedBytes();
    }
    counters.put("peer_sent_bytes_total", sent);
    counters.put("peer_received_bytes_total", received);
    counters.put("disk_free_bytes", config.data().toFile().getUsableSpace());
    supervisor
        .run()
        .ifPresent(run -> {
          counters.put("seed_copied_bytes", run.seeding().intake().bytes());
          counters.put("seed_size_bytes", run.seeding().totalBytes());
          run.storage()
              .ifPresent(storage -> {
                counters.put("disk_used_bytes", storage.disk().sizeBytes());
                counters.put("disk_damaged", storage.disk().remains().isPresent() ? 1L : 0L);
                counters.put("disk_full", storage.disk().hasRoom() ? 0L : 1L);
              });
        });
    return counters;
  }

  /** Writes a whole data directory there. A server that starts on it passes the gate as a copy. */
  public CompletableFuture<Void> checkpoint(Path target) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            Folder checkpoint =
                supervisor
                    .run()
                    .flatMap(Run::storage)
                    .orElseThrow(() -> new IOException(supervisor.condition()))
                    .backup();
            try {
              DataDirectory.backUp(checkpoint, target);
            } finally {
              checkpoint.delete();
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> Thread.ofPlatform().name("backup").daemon().start(task));
  }

  @Override
  public void close() {
    warmUp.stop();
    supervisor.stop();
    warmUp.close();
    keyring.close();
    ldap.outcome().ifPresent(LdapServer::close);
  }

  Setup setup() {
    return setup;
  }

  public boolean hasTokenSource() {
    return token.hasSource();
  }

  GenerationToken token() {
    return token;
  }

  public long uptimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  @Override
  public LdapServer ldap() {
    try {
      return ldap.get();
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigException(Failures.describe(e));
    }
  }

  /** Throws now what {@link #ldap} would throw only when the gate opens. Does not wait. */
  void checkLdap() {
    if (ldap.hasFailed()) {
      ldap();
    }
  }

  void dropClients() {
    ldap.outcome().ifPresent(LdapServer::dropClients);
  }

  boolean isLarge() {
    return directory()
        .filter(it -> it.published().entries() >= warmUp.terms.leastEntries())
        .isPresent();
  }

  WarmUp warmUp() {
    return warmUp;
  }

  public boolean isWarmingUp() {
    return warmUp.isUnderWay();
  }

  void served(long entries) {
    warmUp.portOpened(entries, () -> ask(replica -> replica.status().servingMates().size()));
    served.complete(null);
  }
}
