package dev.ratchet.server;

import dev.ratchet.peer.ParcelSlot;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.KeyringSource;
import dev.ratchet.peer.trust.SecretLabel;
import dev.ratchet.peer.trust.SecretParcel;
import dev.ratchet.peer.trust.ServerKey;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.record.ServerEntry;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The process's secrets, as one run's peer port sees them. Proof that they were replaced goes to
 * the run, which stores it. A server that a revert has taken back to before a removal gets the
 * present secret from whichever serving one dials it.
 */
final class RunSecrets implements KeyringSource {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);

  private interface Errand {
    /** {@code listed} has the public keys of the listed servers, by address. */
    void run(ServerKey own, Map<String, String> listed) throws IOException;
  }

  private final Server server;
  private final Run run;

  /** An errand that finds another under way is dropped, since the next dial repeats it. */
  private final Semaphore courier = new Semaphore(1);

  private volatile @Nullable ServerKey key;

  RunSecrets(Server server, Run run) {
    this.server = server;
    this.run = run;
  }

  /**
   * Returns what to add to the details of this server's entry. A full disk starts without a key.
   */
  String loadKey(String address) {
    try {
      key = ServerKey.of(server.config().data(), address);
      return " " + key;
    } catch (IOException e) {
      LOG.log(Level.WARNING, "this server has no key of its own: " + Failures.describe(e));
      return "";
    }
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
    Keyring held = current();
    if (run.serving() && held.isOwedTo(address, shown)) {
      begin((own, listed) -> {
        if (listed.get(address) instanceof String theirs) {
          ParcelSlot.send(address, SecretParcel.seal(held, own, theirs, shown));
        }
      });
    }
  }

  @Override
  public void delivered(byte[] parcel) {
    if (!run.serving()) {
      begin((own, listed) ->
          server
              .secret()
              .adopt(SecretParcel.open(parcel, own, current(), listed::containsValue), false));
    }
  }

  private void begin(Errand errand) {
    if (key instanceof ServerKey own && courier.tryAcquire()) {
      Thread.ofPlatform()
          .name("secret-courier")
          .daemon()
          .start(() -> {
            try {
              errand.run(own, listedKeys());
            } catch (IOException | RuntimeException e) {
              // Anyone can cause this. The server that is shut out logs what an operator can do.
              LOG.log(Level.DEBUG, "the cluster secret was not handed over", e);
            } finally {
              courier.release();
            }
          });
    }
  }

  private Map<String, String> listedKeys() {
    Map<String, String> keys = new HashMap<>();
    for (ServerEntry entry : server.ask(Optional.of(run), Replica::status).join().servers()) {
      ServerKey.publicIn(entry.details()).ifPresent(each -> keys.put(entry.address(), each));
    }
    return keys;
  }
}
