package dev.ratchet.peer.trust;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.model.Sha256;
import java.security.MessageDigest;
import java.security.PublicKey;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How a server learns from a peer that it cannot trust that its own secret was replaced.
 *
 * <p>A rotation signs a notice with the old secret, which names the new key. The new certificate
 * carries that notice and those of earlier rotations, as URIs. Only a holder of the old secret can
 * make one. Anyone may repeat one, since it stays true, and a holder of the named key ignores it.
 */
final class Succession {
  /** Java's TLS, which the admin port uses, takes a certificate of up to 32 KB. */
  private static final int NOTICES_KEPT = 500;

  private static final String SCHEME = "ratchet:";
  private static final int NAME_BYTES = 9;
  private static final int NAME_END = SCHEME.length() + NAME_BYTES * 4 / 3;
  private static final int SIGNATURE_BYTES = 15;

  private Succession() {}

  /** The notices for the certificate of the key that replaces all of a keyring's secrets. */
  static List<String> noticesFor(PublicKey successor, Keyring replaced) {
    return Stream.concat(
            replaced.secrets().stream().map(secret -> signed(nameOf(successor), secret)),
            replaced.secrets().stream().flatMap(secret -> noticesIn(secret.certificate())))
        .distinct()
        .limit(NOTICES_KEPT)
        .toList();
  }

  /**
   * A notice in a stranger's certificate that {@link #shutsOut} the keyring's holder. A stranger
   * with an earlier secret than the staged one is left over from a rotation that was given up.
   */
  static Optional<String> against(Keyring held, X509Certificate shown) {
    return noticesIn(shown)
        .filter(notice -> shutsOut(notice, held))
        .filter(_ -> !SecretLabel.of(shown).isReplacedBy(held.newest().label()))
        .findFirst();
  }

  /**
   * Whether it proves that the secret in use, or a staged one, gave way to one that is not held.
   */
  static boolean shutsOut(String notice, Keyring held) {
    String successor = notice.substring(0, Math.min(NAME_END, notice.length()));
    return held.secrets().stream()
            .noneMatch(secret -> nameOf(secret.certificate().getPublicKey()).equals(successor))
        && Stream.of(held.inUse(), held.newest())
            .anyMatch(secret ->
                MessageDigest.isEqual(
                    signed(successor, secret).getBytes(US_ASCII), notice.getBytes(US_ASCII)));
  }

  static Stream<String> noticesIn(X509Certificate certificate) {
    return urisIn(certificate).filter(uri -> uri.startsWith(SCHEME));
  }

  static Stream<String> urisIn(X509Certificate certificate) {
    try {
      var names = certificate.getSubjectAlternativeNames();
      return names == null ? Stream.empty() : names.stream().map(name -> "" + name.get(1));
    } catch (CertificateParsingException e) {
      return Stream.empty();
    }
  }

  private static String signed(String successor, ClusterSecret replaced) {
    return successor + text(replaced.sign("ratchet-successor/1 " + successor), SIGNATURE_BYTES);
  }

  private static String nameOf(PublicKey key) {
    return SCHEME + digest(key.getEncoded(), NAME_BYTES);
  }

  static String digest(byte[] content, int bytes) {
    return text(Sha256.newDigest().digest(content), bytes);
  }

  private static String text(byte[] hash, int bytes) {
    return Base64.getUrlEncoder().encodeToString(Arrays.copyOf(hash, bytes));
  }
}
