package dev.ratchet.server;

import dev.ratchet.directory.Directory;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.model.MalformedException;
import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.peer.Topic;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.platform.Slew;
import dev.ratchet.platform.StartStep;
import dev.ratchet.platform.ThreadPriorities;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.Disk;
import dev.ratchet.replication.port.Host;
import dev.ratchet.replication.port.Intake;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.Ports;
import dev.ratchet.replication.port.Ticket;
import dev.ratchet.security.Security;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.hashing.Entropy;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.history.HistoryService;
import dev.ratchet.server.setup.EndedSecrets;
import dev.ratchet.server.setup.FoundingTicket;
import dev.ratchet.server.setup.Restoration;
import dev.ratchet.server.setup.Setup;
import dev.ratchet.server.setup.UsedPools;
import dev.ratchet.transfer.layer.LayerTransfer;
import dev.ratchet.transfer.seed.SeedSupply;
import dev.ratchet.transfer.seed.Seeding;
import dev.ratchet.transfer.storage.Damage;
import dev.ratchet.transfer.storage.DamagedData;
import dev.ratchet.transfer.storage.Storage;
import dev.ratchet.write.Writer;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One life of a replica, from opening the disk to closing it. Every start and every token change
 * makes a new one, and nothing of it is used again.
 */
final class Run implements Host {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final long GATHER_MILLIS = 4;

  /** A server that has just opened has better uses for its cores and its disk. */
  private static final long HISTORY_DELAY_MILLIS = 1000;

  static final String DISK_REPLACED = "the data directory was replaced";
  static final String TOKEN_CHANGED = "the generation token changed";

  /** Why a run ends. */
  sealed interface Ending {
    record Restart(String reason) implements Ending {}

    record Failure(Throwable cause) implements Ending {}

    record Stop() implements Ending {}
  }

  private final Server server;
  private final DataDirectory data;
  private final @Nullable DamagedData damaged;
  private final EventQueue events = new EventQueue();
  private final AtomicReference<@Nullable Ending> ending = new AtomicReference<>();
  private final Slew slew = new Slew();
  private final Seeding seeding;
  private final Drain drain;
  private final RunSecrets secrets;
  private final WarmPort warmPort;

  // Set as the run opens.
  private volatile @Nullable Storage storage;
  private volatile @Nullable PeerNetwork network;
  private volatile @Nullable Handle handle;
  private volatile @Nullable Writer writer;
  private volatile @Nullable Security security;
  private @Nullable HistoryService history;
  private final Followers followers;
  private final PurgeHorizon purgeHorizon;
  private final TwinWatch twins;
  private volatile boolean serving;
  private @Nullable Replica replica;
  private @Nullable DirectoryAsStore store;
  private @Nullable LayerTransfer layers;

  /** With a {@code damaged} state, the run only fetches a copy to replace it. */
  Run(Server server, DataDirectory data, @Nullable DamagedData damaged) {
    this.damaged = damaged;
    this.server = server;
    purgeHorizon = new PurgeHorizon(server, this);
    twins = new TwinWatch(server, this);
    this.data = data;
    this.secrets = new RunSecrets(server, this);
    this.drain = new Drain(server, this);
    this.warmPort = new WarmPort(server, this, server.warmUp());
    this.followers = new Followers(server, this);
    this.seeding = new Seeding(data, server.setup().stagingRoom(), events::post);
  }

  /** Runs the replica on this thread, and returns with everything closed. */
  Ending live() {
    try {
      Replica running = open();
      while (ending.get() == null) {
        server.checkLdap();
        long dueMillis = running.flush();
        events.endTurn();
        if (ending.get() == null) {
          server.yielding.afterTurn(this, running);
          gatherDuringPortion(dueMillis - uptimeMillis());
          events.deliver(running, dueMillis - uptimeMillis());
        }
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      fail(e);
    }
    Ending reason = Objects.requireNonNull(ending.get());
    try {
      close(reason instanceof Ending.Stop);
    } catch (IOException | RuntimeException e) {
      return reason instanceof Ending.Failure ? reason : new Ending.Failure(e);
    }
    return reason;
  }

  /**
   * A gate waits for its store, which needs the cores. A turn, a sync and an answer for each of the
   * site's writes would take a tenth of them.
   */
  private void gatherDuringPortion(long mostMillis) throws InterruptedException {
    if (!serving && mostMillis > 0 && store != null && store.isInPortion()) {
      Thread.sleep(Math.min(mostMillis, GATHER_MILLIS));
    }
  }

  /** Any thread. The first reason stands. */
  void end(Ending reason) {
    if (ending.compareAndSet(null, reason)) {
      events.post(_ -> {});
    }
  }

  /** Any thread. Ends the run, but first lets the writes under way get their answers. */
  void stop() {
    if (serving) {
      drain.finishWrites();
    }
    end(new Ending.Stop());
  }

  /** Whether it got as far as running a replica. */
  boolean began() {
    return handle != null;
  }

  boolean serving() {
    return serving;
  }

  boolean isEnding() {
    return ending.get() != null;
  }

  Followers followers() {
    return followers;
  }

  TwinWatch twins() {
    return twins;
  }

  Drain drain() {
    return drain;
  }

  EventQueue events() {
    return events;
  }

  Seeding seeding() {
    return seeding;
  }

  Optional<Storage> storage() {
    return Optional.ofNullable(storage);
  }

  /** Only for a run that is known to have a store. */
  Directory directory() {
    return storage().flatMap(Storage::directory).orElseThrow();
  }

  Optional<PeerNetwork> network() {
    return Optional.ofNullable(network);
  }

  Optional<Handle> handle() {
    return Optional.ofNullable(handle);
  }

  Optional<Writer> writer() {
    return Optional.ofNullable(writer);
  }

  Optional<Security> security() {
    return Optional.ofNullable(security);
  }

  /** It is started on first use. Empty unless the run serves. */
  synchronized Optional<HistoryService> history() {
    if (history == null && serving) {
      history = new HistoryService(new HistoryPorts(server, this, data.history(), directory()));
    }
    return Optional.ofNullable(history).filter(_ -> serving);
  }

  private synchronized void closeHistory() {
    if (history != null) {
      history.close();
    }
  }

  /** Any thread. Ends the run if the host has swapped the files, with or without a new token. */
  boolean checkInPlace() {
    Storage open = storage;
    if (open != null && !open.disk().isInPlace()) {
      if (!isEnding()) {
        drain.diskReplaced();
      }
      restart(DISK_REPLACED);
      return false;
    }
    return true;
  }

  private Replica open() throws IOException {
    Setup setup = server.setup();
    // Read first: the check of the address holds only for the machine that had this token.
    byte[] token = token();
    drain.endIfReverted(token);
    String address = server.config().address();
    StartStep<PeerNetwork> peers = StartStep.start("open-peers", () -> openNetwork(address));
    Storage opened;
    try {
      if (damaged == null) {
        Storage.dateIfBroughtIn(data, address);
      }
      opened =
          damaged == null
              ? Storage.open(
                  data,
                  setup.store().withPurgeHorizon(purgeHorizon::seconds).withClock(this::agreedTime),
                  new RunInputs(this))
              : Storage.substitute(data, damaged, new RunInputs(this));
      storage = opened;
    } finally {
      network = peers.outcome().orElse(null);
    }
    peers.get().serveSeeds(SeedSupply.of(opened));
    layers = new LayerTransfer(data, opened, peers.get(), setup.stagingRoom(), events::post);
    store = new DirectoryAsStore(opened, layers, this);
    Ports ports = new Ports(this, opened.disk(), store, peers.get());
    Replica made;
    try {
      Restoration.readmitFounder(opened.disk(), address);
      made = new Replica(setup.replica(address, secrets.start(address), server.token()), ports);
    } catch (MalformedException e) {
      throw Damage.ofUnreadableDisk(e);
    }
    replica = made;
    if (damaged == null && opened.directory().orElse(null) instanceof Directory entries) {
      OldData.requireUsable(made.format(), entries, opened.disk().journal());
    }
    if (!Arrays.equals(token, made.token())) {
      restart(TOKEN_CHANGED);
    }
    Entropy.reseed(made.token());
    if (opened.directory().isEmpty() && damaged == null) {
      List<String> seeds = server.config().peers();
      LOG.log(
          Level.INFO,
          seeds.isEmpty()
              ? "the disk is empty, and no peers are set to copy from; set peers, or run init"
              : "looking for a server to copy from among " + String.join(", ", seeds));
    }
    handle = new Handle(made, events, server.token(), () -> restart(TOKEN_CHANGED));
    opened
        .directory()
        .ifPresent(it -> {
          it.published().knowsTime = made::knowsTime;
        });
    opened.directory().ifPresent(it -> server.warmUp().storeOpened(it.published().entries()));
    DiskWarmer.start(server, this, opened);
    return made;
  }

  /** Arrivals are dated by the clock that dates changes, since a poll compares the two. */
  private Instant agreedTime() {
    return handle instanceof Handle begun
        ? Instant.ofEpochMilli(begun.timeMillis())
        : Instant.now();
  }

  private PeerNetwork openNetwork(String address) throws IOException {
    PeerNetwork opened =
        PeerNetwork.open(server.setup().peers(address, secrets), new RunInputs(this));
    try {
      opened.checkOwnAddress();
      return opened;
    } catch (IOException e) {
      opened.close();
      throw e;
    }
  }

  /** Clients go first, so that none hears from a run whose token has changed. */
  private void close(boolean clean) throws IOException {
    serving = false;
    try {
      server.dropClients();
      if (replica != null) {
        replica.end();
      }
    } finally {
      events.close();
      secrets.close();
      followers.close();
      twins.close();
      closeHistory();
      security().ifPresent(Security::close);
      writer().ifPresent(Writer::close);
      network().ifPresent(PeerNetwork::close);
      Optional.ofNullable(layers).ifPresent(LayerTransfer::close);
      Storage open = storage;
      if (open != null) {
        boolean unchanged = handle().filter(Handle::tokenUnchanged).isPresent();
        open.close(clean && unchanged && open.disk().isInPlace() && open.disk().hasRoom());
      }
      seeding.finish(open == null ? 0 : open.highestClientUsn());
    }
  }

  /** The write checks must see the unapplied tail, which can begin before the gate opens. */
  Writer openWriter() {
    Writer open = writer;
    if (open == null) {
      open = new Writer(directory(), handle().orElseThrow(), ReadAccess::secret);

      open.nameServer(
          server.config().has(Setting.NAME)
              ? server.config().text(Setting.NAME)
              : server.config().address());
      writer = open;
    }
    return open;
  }

  private Security openSecurity() {
    Security open = security;
    if (open == null) {
      boolean helps = server.config().text(Setting.PASSWORD_CHECKS).equals("site");
      open =
          new Security(
              directory(),
              openWriter(),
              handle().orElseThrow(),
              helps ? new SitePasswordChecks(server, this) : SiteHelp.NONE,
              server.setup().auditLog());
      if (server.config().text(Setting.FAST_HASHES).equals("upgrade")) {
        open.upgradeFastHashes();
      }
      if (helps) {
        network().orElseThrow().serve(Topic.PASSWORD_CHECK, open::checkForSite);
      }
      security = open;
    }
    return open;
  }

  @Override
  public long timeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public List<String> olderFollowers(int format) {
    return Permit.holdersBefore(format, directory(), agreedTime().toEpochMilli());
  }

  @Override
  public long slewedMillis() {
    return slew.gainedMillis();
  }

  @Override
  public long uptimeMillis() {
    return server.uptimeMillis();
  }

  @Override
  public byte[] entropy() {
    return Entropy.timed("/dev/urandom");
  }

  @Override
  public byte[] token() {
    return server.token().read();
  }

  @Override
  public boolean sameGeneration(byte[] stored, byte[] current) {
    return server.token().continues(stored, current);
  }

  @Override
  public Ticket takeTicket() {
    return FoundingTicket.take(storage().orElseThrow().disk(), server.config());
  }

  @Override
  public void spendTicket() {
    FoundingTicket.spend(storage().orElseThrow().disk(), server.config());
  }

  RunSecrets secrets() {
    return secrets;
  }

  @Override
  public boolean lacksSecret(String notice) {
    return server.secret().current().isShutOutBy(notice);
  }

  @Override
  public boolean lacksSecret(Function<String, Map<String, Long>> marksUnder) {
    return new EndedSecrets(server.secret().current(), marksUnder).includeOwn();
  }

  @Override
  public BitSet notedPools() {
    return new UsedPools(server.config().credentials(), server.secret().clusterId()).readIfSound();
  }

  @Override
  public void endCatchUp() {
    Directory directory = directory();
    directory.published().commonUsn = handle().orElseThrow()::commonUsn;
    directory.serving();
  }

  @Override
  public boolean warmsUp() {
    return warmPort.waits();
  }

  @Override
  public void serve() {
    server.followSettings(directory());
    // A restart would end an order to open for reads. That run comes here again past its gate.
    if (server.clusterSettings().awaitsRestart() && Objects.requireNonNull(replica).isPastGate()) {
      restart("the cluster's settings have changed");
    } else if (!serving) {
      beginServing();
    }
  }

  private void beginServing() {
    if (drain.keepsPortsClosed()) {
      openSecurity();
      openWriter().refuseWrites();
    } else {
      openPorts();
    }
    serving = true;
    // At the gate this thread has a backlog to admit, and the links' own threads take its decoding.
    events.takeOverLinks(network().orElseThrow());
    ThreadPriorities.serving();
    openWriter().startChores();
    purgeHorizon.start(network().orElseThrow(), handle().orElseThrow());

    twins.start(network().orElseThrow());
    network().orElseThrow().serveFollowers(followers);
    network()
        .orElseThrow()
        .serve(
            Topic.TAKES_CLIENTS,
            _ -> CompletableFuture.completedFuture(server.clients.get().encode()));
    server.served(directory().published().entries());
    CompletableFuture.delayedExecutor(HISTORY_DELAY_MILLIS, TimeUnit.MILLISECONDS)
        .execute(this::history);
  }

  void openPorts() {
    Directory directory = directory();
    try {
      server
          .ldap()
          .open(
              directory,
              openSecurity(),
              handle().orElseThrow(),
              null,
              HistoryPorts.changeLogOf(this));
    } catch (IOException e) {
      throw new ConfigException(Failures.describe(e));
    }
  }

  @Override
  public void restart(String reason) {
    end(new Ending.Restart(reason));
  }

  @Override
  public Intake seedIntake() {
    return seeding.intake();
  }

  @Override
  public void fetchSeed(String address, boolean betweenSites) {
    seeding.fetch(network().orElseThrow(), address, betweenSites);
  }

  @Override
  public void switchTo(Disk staged) {
    // A run that is already ending may have had its files swapped.
    if (ending.compareAndSet(null, new Ending.Restart("switching to the copy"))) {
      seeding.accept();
    }
  }

  @Override
  public void discard(Disk staged) {
    seeding.discard();
  }

  @Override
  public void note(Notice notice, String text) {
    LOG.log(
        notice == Notice.ALARM || notice == Notice.SITE_APART ? Level.WARNING : Level.INFO, text);
  }

  /** Any thread. What goes wrong with files that were taken away says nothing of the new ones. */
  void fail(Throwable cause) {
    if (checkInPlace()) {
      end(new Ending.Failure(cause));
    }
  }
}
