package dev.ratchet.server;

import dev.ratchet.model.Format;
import dev.ratchet.peer.trust.ClusterSecret;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.KeyringSource;
import dev.ratchet.peer.trust.SecretLabel;
import dev.ratchet.peer.trust.SecretParcel;
import dev.ratchet.peer.trust.SecretPlea;
import dev.ratchet.peer.trust.ServerKey;
import dev.ratchet.platform.Periodic;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.server.setup.EndedSecrets;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The process's secrets, as one run's peer port sees them. Proof that they were replaced goes to
 * the run, which stores it. A server that missed a removal, or that a revert has taken back to
 * before one, gets the present secret from any server that dials it or that it dials.
 */
final class RunSecrets implements KeyringSource {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final long REVIEW_MILLIS = 500;

  /** More are dropped, since the next dial repeats them. */
  private static final int MOST_WAITING = 256;

  private interface Errand {
    void run() throws IOException, CertificateException;
  }

  private final Server server;
  private final Run run;
  private final Set<Object> waiting = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService courier =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("secret-courier").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private volatile String ownAddress = "";

  /** What the cluster knows this server to hold. */
  private volatile @Nullable Keyring published;

  RunSecrets(Server server, Run run) {
    this.server = server;
    this.run = run;
  }

  /** Returns what to add to the details of this server's entry. */
  String start(String address) {
    String keys = server.ownKeys().load(address);
    ownAddress = address;
    Periodic.schedule(courier, "secret-review", REVIEW_MILLIS, () -> attempt(this::review));
    return keys;
  }

  /** A backup that follows a rotation at once should know of it. */
  void reviewSoon() {
    begin(this, this::review);
  }

  /** It does not interrupt the writing of a secret. */
  void close() {
    courier.shutdown();
  }

  @Override
  public Keyring current() {
    return server.secret().current();
  }

  @Override
  public void outdatedBy(SecretLabel later) {
    server.secret().outdatedBy(later);
  }

  @Override
  public void shutOutBy(String notice) {
    run.events().post(to -> to.secretReplaced(notice));
  }

  @Override
  public void refused(String address, X509Certificate shown) {
    begin(
        address,
        () -> {
          grant(new SecretPlea(address, shown));
          plead(address, current().inUse(), shown);
        });
  }

  @Override
  public void delivered(byte[] bytes) {
    begin(
        ByteBuffer.wrap(bytes),
        () -> {
          if (SecretPlea.in(bytes).orElse(null) instanceof SecretPlea plea) {
            grant(plea);
          } else {
            Keyring next =
                SecretParcel.open(bytes, server.ownKeys().all(), current(), this::mayBeOlder);
            server.secret().adopt(next, false);
          }
        });
  }

  /** Whether this disk may hold a secret that 0.6.0 made, and that is a listed server's key. */
  private boolean mayBeOlder(String key) {
    return ask(replica ->
        replica.format() < Format.FIFTH
            && server.secretHolders(replica).diskKeys().containsValue(key));
  }

  private void grant(SecretPlea plea) throws IOException {
    Keyring held = current();
    List<ServerKey> own = server.ownKeys().all();
    if (held.follows(plea.held())) {
      ServerKey sender = own.isEmpty() ? ServerKey.generate() : own.getFirst();
      List<String> keys =
          ask(replica ->
              new SecretHolders(replica.ledger().roster(), held).keysEntitledAt(plea.address()));
      for (String key : keys) {
        send(plea.address(), SecretParcel.seal(held, sender, key, plea.held()));
      }
    }
  }

  private void plead(String to, ClusterSecret held, X509Certificate wanted)
      throws IOException, CertificateException {
    SecretPlea plea = new SecretPlea(ownAddress, held.certificate());
    if (plea.suits(wanted)) {
      send(to, plea.encode());
    }
  }

  private void review() throws IOException, CertificateException {
    Keyring held = current();
    if (held.rotating()) {
      // The others may have finished without it, and no handshake would show that.
      List<ServerEntry> listed = ask(replica -> replica.ledger().roster().active());
      if (!listed.isEmpty()) {
        String any = listed.get(ThreadLocalRandom.current().nextInt(listed.size())).address();
        plead(any, held.newest(), held.newest().certificate());
      }
    } else if (!held.equals(published) && run.serving() && ask(replica -> publish(replica, held))) {
      published = held;
    }
  }

  private boolean publish(Replica replica, Keyring held) {
    boolean writes =
        replica.isPastGate()
            && replica.status().witnessInReach()
            && run.storage().orElseThrow().disk().hasRoom();
    if (writes) {
      SecretHolders holders = new SecretHolders(replica.ledger().roster(), held);
      holders.noteReplacement(ownAddress, replica.timeMillis(), replica.operator()::mark);
      holders.noteOwn(ownAddress, replica.operator()::mark);
      new EndedSecrets(held, replica.ledger().roster().marks()::under)
          .note(replica.operator()::mark);
    }
    return writes;
  }

  private void send(String address, byte[] bytes) throws IOException {
    run.network().orElseThrow().deliver(address, bytes);
  }

  private <T> T ask(Function<Replica, T> question) {
    return server.ask(Optional.of(run), question).join();
  }

  /** An errand is dropped if one with the same cause is waiting. */
  private void begin(Object cause, Errand errand) {
    if (!ownAddress.isEmpty() && waiting.size() < MOST_WAITING && waiting.add(cause)) {
      courier.execute(() -> {
        waiting.remove(cause);
        attempt(errand);
      });
    }
  }

  private void attempt(Errand errand) {
    try {
      if (!run.isEnding()) {
        errand.run();
      }
    } catch (IOException | CertificateException | RuntimeException e) {
      // Anyone can cause this. The server that is shut out logs what an operator can do.
      LOG.log(Level.DEBUG, "the cluster secret was not handed over", e);
    }
  }
}
