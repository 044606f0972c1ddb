package dev.ratchet.peer.trust;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * What a server proves that it holds, to join the cluster or to administer it: a key, and a
 * certificate that names the cluster and numbers the secret.
 *
 * <p>Every server presents the same certificate to its peers and accepts only those on its {@link
 * Keyring}. A clone therefore needs no certificate of its own, and one issued for LDAPS cannot pose
 * as a peer.
 */
public record ClusterSecret(X509Certificate certificate, PrivateKey key) {
  /** A total order, so that servers agree on the winner of two rotations that were run at once. */
  static int compareAge(ClusterSecret one, ClusterSecret other) {
    int byNumber = Integer.compare(one.label().number(), other.label().number());
    return byNumber != 0
        ? byNumber
        : Arrays.compare(one.certificate.getSignature(), other.certificate.getSignature());
  }

  public SecretLabel label() {
    return SecretLabel.of(certificate);
  }

  /** Shows that its maker holds this secret, and reveals nothing of the secret. */
  public byte[] sign(String purpose) {
    return sign(key.getEncoded(), purpose.getBytes(StandardCharsets.UTF_8));
  }

  static byte[] sign(byte[] key, byte[] content) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
      return mac.doFinal(content);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public UUID clusterId() {
    return label().clusterId();
  }

  /** In a cluster that 0.3.0 or older founded, the first secret also signs for clients. */
  public Optional<ClientAuthority> asAuthority() {
    return certificate.getBasicConstraints() < 0
        ? Optional.empty()
        : Optional.of(new ClientAuthority(certificate, key));
  }
}
