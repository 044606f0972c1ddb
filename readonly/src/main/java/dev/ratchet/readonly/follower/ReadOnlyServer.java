package dev.ratchet.readonly.follower;

import dev.ratchet.directory.Directory;
import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.ldap.LdapServer;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.SessionToken;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.platform.StartStep;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.server.Drain;
import dev.ratchet.server.Permit;
import dev.ratchet.server.RunFailures;
import dev.ratchet.server.ServerProcess;
import dev.ratchet.server.config.ClusterSettings;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.config.SettingReport;
import dev.ratchet.server.setup.Credentials;
import dev.ratchet.server.setup.Setup;
import dev.ratchet.server.token.GenerationToken;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A read-only server's process, which is one run after another. Any thread. */
public final class ReadOnlyServer implements ServerProcess {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final Duration PAUSE_AFTER_FAULT = Duration.ofSeconds(2);

  /**
   * One moment of it.
   *
   * @param source the address that it follows, or the empty string
   * @param trouble why it follows none
   * @param passwords how many accounts' it holds
   */
  public record Status(
      FollowerState state, String source, String trouble, Duration sinceCaughtUp, int passwords) {}

  /** Carries out what a source passes on from an operator. */
  public interface Orders {
    byte[] carryOut(Messages.Order order) throws IOException;
  }

  private final Setup setup;
  private final ClusterSettings clusterSettings;
  private final Credential credential;
  private final GenerationToken token;
  private final LdapServer ldap;
  private final CountDownLatch stopping = new CountDownLatch(1);
  private final AtomicInteger drainSteps = new AtomicInteger();
  private final StartStep<Boolean> thread;
  private volatile @Nullable FollowerRun run;
  private volatile @Nullable Orders orders;
  private volatile Messages.Troubles troubles = Messages.Troubles.NONE;
  private volatile Drain.Stage drainStage = Drain.Stage.NONE;

  /** Returns before the disk is open; a mistake found later comes out of {@link #awaitEnd}. */
  public ReadOnlyServer(Config config) throws IOException {
    if (Files.exists(config.credentials().resolve(Credentials.SECRET))
        || config.has(Setting.CERTIFICATE_AUTHORITY)) {
      throw new ConfigException(
          "a server with %s must have neither %s nor a certificate-authority. If this machine is not trusted with the secret, run 'ratchet secret rotate' on a full server"
              .formatted(Credential.FILE_NAME, Credentials.SECRET));
    }
    setup = new Setup(config);
    clusterSettings = new ClusterSettings(config);
    credential = Credential.load(config.credentials());
    token = GenerationToken.of(config.tokenSources());
    token.checkReadable();
    setup.checkClientPorts();
    ldap = new LdapServer(setup.ldap());
    thread = StartStep.start("read-only", this::supervise);
  }

  private boolean supervise() throws IOException, InterruptedException {
    String told = "";
    String ending = "";
    for (boolean began = false; stopping.getCount() > 0; run = null) {
      try (ReadOnlyDirectory data = new ReadOnlyDirectory(config().data())) {
        clusterSettings.beginRun();
        FollowerRun next = new FollowerRun(this, data, ending.equals(FollowerRun.SWITCHING));
        began = true;
        run = next;
        if (stopping.getCount() > 0) {
          ending = next.live();
          LOG.log(Level.INFO, ending);
        }
      } catch (IOException | RuntimeException e) {
        ending = "";
        String fault = Failures.describe(e);
        if (RunFailures.isMistake(e)) {
          throw new ConfigException(fault);
        } else if (!began) {
          throw e;
        } else if (!fault.equals(told)) {
          String text = "not serving: " + fault + ". Trying again";
          LOG.log(Level.ERROR, text, RunFailures.isExpected(e) ? null : e);
        }
        told = fault;
        var _ = stopping.await(PAUSE_AFTER_FAULT.toSeconds(), TimeUnit.SECONDS);
      }
    }
    return true;
  }

  @Override
  public Config config() {
    return setup.config();
  }

  public Credential credential() {
    return credential;
  }

  @Override
  public LdapServer ldap() {
    return ldap;
  }

  public Status status() {
    return run instanceof FollowerRun current
        ? current.status()
        : new Status(FollowerState.RESTARTING, "", "", Duration.ZERO, 0);
  }

  /** The copy, also at the gate. It closes with its run. */
  public Optional<Directory> directory() {
    return served().map(FollowerRun.Served::directory);
  }

  /** A point that includes all that the copy shows. */
  public Optional<SessionToken> position() {
    return served().map(open -> open.puller().points.issued());
  }

  /** Blocks until the copy shows that point, or for about that long. */
  public boolean shows(SessionToken point, Duration patience) {
    return served().filter(open -> open.puller().points.await(point, patience)).isPresent();
  }

  private Optional<FollowerRun.Served> served() {
    return Optional.ofNullable(run).flatMap(FollowerRun::served);
  }

  /** Those of this server, of its original and of their clones. */
  public List<Permit> permits() {
    return served().map(open -> open.puller().permit.ofClones()).orElse(List.of());
  }

  /** Its source passes them on to the status. */
  public void report(Messages.Troubles now) {
    troubles = now;
  }

  Messages.Troubles troubles() {
    return troubles;
  }

  public void takeOrdersWith(Orders handler) {
    orders = handler;
  }

  byte[] obey(Link link, Call call, ByteReader request) throws IOException {
    if (call == Call.ORDER && orders instanceof Orders handler) {
      return handler.carryOut(Messages.Order.read(request));
    }
    throw Refused.notNow("it takes no such request now");
  }

  /**
   * A drain lasts until it is ended, or the next start or revert. The writes under way get their
   * answers before it closes the ports.
   */
  public void drain(Drain.Stage stage) {
    drainSteps.incrementAndGet();
    try {
      drainStage = stage;
      if (stage == Drain.Stage.CLOSED) {
        Optional.ofNullable(run).ifPresent(FollowerRun::finishWrites);
      }
    } finally {
      drainSteps.decrementAndGet();
    }
    Optional.ofNullable(run).ifPresent(FollowerRun::setPorts);
  }

  boolean isAdvancingDrain() {
    return drainSteps.get() > 0;
  }

  boolean refusesWrites() {
    return stopping.getCount() == 0 || drainStage == Drain.Stage.CLOSED;
  }

  public Drain.Stage drainStage() {
    return drainStage;
  }

  void forgetDrain() {
    drainStage = Drain.Stage.NONE;
  }

  void followSettings(Directory directory) {
    clusterSettings.follow(directory);
    ldap.limit(setup.limits());
  }

  List<SettingReport> settings() {
    return SettingReport.of(config(), clusterSettings);
  }

  Setup setup() {
    return setup;
  }

  GenerationToken token() {
    return token;
  }

  @Override
  public void awaitEnd() throws IOException {
    thread.get();
  }

  @Override
  public void close() {
    stopping.countDown();
    if (run instanceof FollowerRun current) {
      current.finishWrites();
      current.end("stopped");
    }
    thread.outcome();
    ldap.close();
  }
}
