package dev.ratchet.peer.trust;

import java.security.MessageDigest;
import java.security.cert.Certificate;
import java.time.Duration;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Which secret each end of a connection has proved. During a rotation the ends prove the new one
 * over the open link, so that only those who lack it lose their links. Any thread.
 *
 * <p>A proof names its sender's role and the address that was dialled. A holder of the old secret
 * therefore cannot pass on one that it was given, unless it can also intercept that address.
 */
public final class LinkTrust {
  /** How long a proof may still be on its way when the old secret ends. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  private final boolean dialled;
  private final String binding;
  private Certificate own;
  private Certificate peer;
  private @Nullable Long retiredNanos;

  /**
   * {@code binding} is the same text at both ends: the dialled address, and both greetings' nonces.
   */
  public LinkTrust(SSLSession handshake, boolean dialled, String binding)
      throws SSLPeerUnverifiedException {
    this.dialled = dialled;
    this.binding = binding;
    own = handshake.getLocalCertificates()[0];
    peer = handshake.getPeerCertificates()[0];
  }

  /** The proof to send, once, after this end has gone over to another secret. */
  public synchronized byte @Nullable [] takeDueProof(Keyring held) {
    if (held.inUse().certificate().equals(own)) {
      return null;
    }
    own = held.inUse().certificate();
    return proof(held.inUse(), dialled);
  }

  public synchronized void received(byte[] proof, Keyring held) {
    for (ClusterSecret secret : held.secrets()) {
      if (MessageDigest.isEqual(proof, proof(secret, !dialled))) {
        peer = secret.certificate();
        retiredNanos = null;
      }
    }
  }

  /** Whether the peer's secret has been replaced, and its time to prove the new one is over. */
  public synchronized boolean hasEnded(Keyring held) {
    if (held.accepts(peer)) {
      return false;
    }
    if (retiredNanos == null) {
      retiredNanos = System.nanoTime();
    }
    return System.nanoTime() - retiredNanos > GRACE.toNanos();
  }

  private byte[] proof(ClusterSecret secret, boolean ofDialler) {
    return secret.sign("ratchet-link/1 " + (ofDialler ? "dialler " : "listener ") + binding);
  }
}
