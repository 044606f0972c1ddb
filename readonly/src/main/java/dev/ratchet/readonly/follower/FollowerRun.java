package dev.ratchet.readonly.follower;

import dev.ratchet.directory.Directory;
import dev.ratchet.disk.Folder;
import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.ldap.serving.Relay;
import dev.ratchet.model.Format;
import dev.ratchet.peer.BlockedPeers;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.platform.StartStep;
import dev.ratchet.readonly.link.Dialer;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Waits;
import dev.ratchet.security.ReadOnlyAccounts;
import dev.ratchet.security.Security;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.hashing.Entropy;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.server.Drain;
import dev.ratchet.server.WriteGrace;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.config.Setting;
import dev.ratchet.transfer.storage.Damage;
import dev.ratchet.write.Writer;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One life of a read-only server, from opening its disk to closing it. A start, a token change and
 * a new copy each make a new one.
 */
final class FollowerRun implements Following.Host {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final Duration WATCH = Duration.ofMillis(100);
  private static final Duration WATCH_AT_GATE = Duration.ofMillis(10);

  /** A start that is not suspect waits no longer than this for a first answer. */
  private static final Duration SEARCH = Duration.ofSeconds(5);

  /** Why a run ends that has made a new copy. */
  static final String SWITCHING = "switching to the copy";

  private final ReadOnlyServer server;
  private final ReadOnlyDirectory data;
  private final byte[] token;
  private final String address;
  private final SourceClock clock = new SourceClock();
  private final Uplink uplink = new Uplink();
  private final Vault vault;
  private final boolean switched;

  /** The reason for the next run, or the fault. */
  private final CompletableFuture<String> ending = new CompletableFuture<>();

  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile @Nullable Following following;
  private volatile @Nullable Served served;
  private volatile boolean portsOpen;

  /** A copy, and all that the front end needs for it. */
  record Served(
      Puller puller, FollowerHandle handle, Security security, Relay relay, GuessFile guesses) {
    Directory directory() {
      return puller.copy.directory;
    }
  }

  /** With {@code switched}, this process has only just made the copy. */
  FollowerRun(ReadOnlyServer server, ReadOnlyDirectory data, boolean switched) throws IOException {
    this.switched = switched;
    this.server = server;
    this.data = data;
    token = server.token().read();
    address = server.config().address();
    Entropy.reseed(token);
    vault = new Vault(data.file("passwords"));
  }

  /** Returns why it ended, with everything closed. */
  String live() throws IOException {
    try (Folder folder = data.openCopy().orElse(null)) {
      if (folder == null) {
        return follow(null);
      }
      FollowerGate.resumeToOpen(clock, folder.path(), switched);
      try (Copy copy = Copy.open(folder, server.setup().store().withClock(clock))) {
        return serve(copy);
      }
    } catch (IOException | RuntimeException e) {
      if (!Damage.isDamage(e)) {
        throw e;
      }
      data.discardCopy();
      return "its copy is damaged (" + Failures.describe(e) + ")";
    }
  }

  private String serve(Copy copy) throws IOException {
    Directory directory = copy.directory;
    directory.check().onDamage(this::fail);
    OwnPermit permit = new OwnPermit(directory, server.credential().label(), address, clock);
    FollowerGate gate =
        new FollowerGate(
            copy.folder.path(),
            address,
            token,
            this::isUnrevertedSince,
            clock,
            () -> server.config().duration(Setting.OFFLINE_LIMIT),
            permit::holds);
    SessionPoints points = new SessionPoints(uplink, copy.mark);
    FollowerHandle handle = new FollowerHandle(points, uplink, clock, this::tokenUnchanged);
    try (Writer writer = new Writer(directory, handle, ReadAccess::secret);
        Security security =
            new Security(directory, writer, handle, SiteHelp.NONE, server.setup().auditLog())) {
      writer.refuseWrites();
      ReadOnlyAccounts accounts = security.readOnlyAccounts();
      accounts.takePasswordsFrom(vault::lendTo);
      accounts.leaveLockoutsToSourceWhile(() -> uplink.address().isPresent());
      SignIns signIns = new SignIns(directory, security, vault, uplink, points);
      Relay relay = new ClientRelay(directory, signIns, uplink, points, server::refusesWrites);
      Puller puller =
          new Puller(
              copy,
              gate,
              permit,
              vault,
              uplink,
              clock,
              server.setup().stagingRoom(),
              accounts.guesses(),
              points);
      try (GuessFile guesses =
          new GuessFile(
              data.file("guesses"),
              accounts.guesses(),
              gate.isSuspect(),
              copy.mark.ofSixthFormat)) {
        served = new Served(puller, handle, security, relay, guesses);
        return follow(puller);
      }
    }
  }

  /** No boot lies within a switch of copies, so there the token need not outlast one. */
  private boolean isUnrevertedSince(byte[] stored) {
    return (switched && Arrays.equals(stored, token))
        || (server.token().outlastsBoot() && server.token().continues(stored, token));
  }

  private String follow(@Nullable Puller puller) throws IOException {
    StartStep<Boolean> thread = null;
    try (Contacts contacts = contacts()) {
      Following work =
          new Following(
              this,
              contacts,
              uplink,
              puller,
              offer -> new SeedFetch(data, offer, server.setup().stagingRoom()));
      following = work;
      thread = StartStep.start("follow", () -> runToEnd(work));
      watch(puller);
    } finally {
      end("it failed");
      setPorts();
      if (thread != null) {
        thread.outcome();
      }
    }
    return ending.join();
  }

  private Contacts contacts() throws IOException {
    Config config = server.config();
    String site = config.text(Setting.SITE);
    return new Contacts(
        new Sources(data.file("sources"), site, config.peers()),
        new HomeCluster(data.file("cluster"), server.credential().source()),
        new Dialer(server.credential(), server::obey),
        new BlockedPeers(config.path(Setting.BLOCKED_PEERS).orElse(null)),
        new Messages.Hello(Format.NEWEST, address, site, server.setup().details(address)));
  }

  private boolean runToEnd(Following work) {
    try {
      work.run();
    } catch (RuntimeException | Error e) {
      fail(e);
    }
    return true;
  }

  private void watch(@Nullable Puller puller) {
    long began = System.nanoTime();
    while (tokenUnchanged() && !isEnding()) {
      if (!data.isInPlace(puller == null ? null : puller.copy.folder)) {
        reverted("the data directory was replaced");
      }

      clock.countSuspends();
      boolean atGate = puller != null && !puller.gate.hasPassed();
      if (puller != null && System.nanoTime() - began > SEARCH.toNanos() && !uplink.isPolled()) {
        puller.gate.passUnlessSuspect();
      }
      setPorts();
      pause(atGate ? WATCH_AT_GATE : WATCH);
    }
  }

  /** Opens or closes the LDAP ports, as the state asks. Any thread. */
  synchronized void setPorts() {
    boolean wanted =
        switch (followerState()) {
          case SERVING, CUT_OFF -> true;
          case DRAINED ->
              server.drainStage() == Drain.Stage.ANNOUNCED
                  || (portsOpen && server.isAdvancingDrain());
          case SEEDING, AT_GATE, EXPIRED, RESTARTING -> false;
        };
    if (wanted && served instanceof Served open) {
      server.followSettings(open.directory());
    }
    if (wanted && !portsOpen && served instanceof Served open) {
      open.directory().serving();
      try {
        server.ldap().open(open.directory(), open.security, open.handle, open.relay);
      } catch (IOException e) {
        throw new ConfigException(Failures.describe(e));
      }
      LOG.log(Level.INFO, "serving as a read-only server");
    } else if (!wanted && portsOpen) {
      server.ldap().dropClients();
      LOG.log(Level.INFO, "closed the LDAP port: the server is " + followerState());
    }
    portsOpen = wanted;
  }

  /** Once the server refuses new writes, lets those under way get their answers. Any thread. */
  void finishWrites() {
    if (portsOpen) {
      WriteGrace.await(this::isEnding, server.ldap()::mayBeWriting);
    }
  }

  FollowerState followerState() {
    if (isEnding() || following == null) {
      return FollowerState.RESTARTING;
    } else if (!(served instanceof Served open)) {
      return FollowerState.SEEDING;
    } else if (!open.puller.gate.hasPassed()) {
      return FollowerState.AT_GATE;
    } else if (open.puller.gate.hasExpired()) {
      return FollowerState.EXPIRED;
    } else if (server.drainStage() != Drain.Stage.NONE) {
      return FollowerState.DRAINED;
    }
    return uplink.address().isPresent() ? FollowerState.SERVING : FollowerState.CUT_OFF;
  }

  /** The ports first follow the state, so that nobody hears of it too early. */
  ReadOnlyServer.Status status() {
    FollowerState state = followerState();
    setPorts();
    return new ReadOnlyServer.Status(
        state,
        uplink.address().orElse(""),
        trouble(),
        served().map(open -> open.puller.gate.sinceCaughtUp()).orElse(Duration.ZERO),
        vault.size());
  }

  private String trouble() {
    if (uplink.isPolled() && served instanceof Served open && !open.puller.permit.holds()) {
      return "its source has yet to save its permit";
    }
    return following instanceof Following work ? work.trouble() : "";
  }

  Optional<Served> served() {
    return Optional.ofNullable(served);
  }

  /** Once it has differed the run is over, even if the old token comes back. */
  private boolean tokenUnchanged() {
    if (!server.token().is(token)) {
      reverted("the generation token changed");
    }
    return !isEnding();
  }

  private void reverted(String sign) {
    end(sign);
    server.forgetDrain();
  }

  /** Any thread. The first reason stands. */
  void end(String reason) {
    ending.complete(reason);
    ended.countDown();
  }

  private void fail(Throwable cause) {
    ending.completeExceptionally(cause);
    ended.countDown();
  }

  @Override
  public Messages.Poll pollAfter(long usn) {
    FollowerState state = status().state();
    return new Messages.Poll(
        usn,
        (state == FollowerState.CUT_OFF ? FollowerState.SERVING : state).toString(),
        server.settings(),
        server.troubles(),
        new byte[0]);
  }

  @Override
  public boolean isEnding() {
    return ending.isDone();
  }

  @Override
  public void pause(Duration time) {
    try {
      var _ = ended.await(time.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      fail(Waits.interrupted());
    }
  }

  @Override
  public void seeded(SeedFetch whole) {
    whole.install(data, served instanceof Served open ? open.puller() : null);
    end(SWITCHING);
  }

  @Override
  public void removed() {
    if (served != null || vault.size() > 0) {
      end("it has been removed, and erases its data");
      try {
        vault.erase();
        served().map(Served::guesses).ifPresent(GuessFile::erase);
      } finally {
        data.discardCopy();
      }
    }
  }
}
