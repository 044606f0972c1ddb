package dev.ratchet.peer.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.ByteWriter;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/**
 * Who may be given a secret without an operator. A secret that a removal made names, in its
 * certificate, the servers that it is for and the secrets that only removals have ended. Any other
 * rotation names none, and so ends all old secrets for good.
 *
 * <p>It also carries a watchword of each of those secrets, wrapped under its own key. By that its
 * holder proves itself to a holder of the former one. A watchword opens no port.
 */
final class Entitlement {
  private static final String SECRETS = "former";
  private static final String SERVERS = "given";
  private static final String WATCHWORDS = "watchwords";
  private static final int SECRETS_KEPT = 100;
  private static final int SECRET_NAME_BYTES = 15;
  private static final int SERVER_NAME_BYTES = 6;
  private static final int WATCHWORD_BYTES = 16;

  private Entitlement() {}

  /** The URIs for the certificate of the secret that replaces a keyring's after a removal. */
  static List<String> urisFor(
      SecretLabel next, PrivateKey key, Keyring replaced, Collection<String> servers) {
    Stream<String> secrets =
        Stream.concat(
            replaced.secrets().stream().map(secret -> nameOf(secret.certificate())),
            listed(SECRETS, replaced.inUse().certificate()));
    ByteWriter words = new ByteWriter();
    replaced.secrets().forEach(secret -> words.raw(watchwordOf(secret)));
    words.raw(watchwordsIn(replaced.inUse()));
    byte[] kept =
        Arrays.copyOf(words.array(), Math.min(words.size(), SECRETS_KEPT * WATCHWORD_BYTES));
    return List.of(
        prefix(SECRETS, next) + String.join(",", secrets.limit(SECRETS_KEPT).toList()),
        prefix(SERVERS, next)
            + String.join(",", servers.stream().map(Entitlement::nameOf).toList()),
        prefix(WATCHWORDS, next)
            + Base64.getUrlEncoder().encodeToString(wrap(Cipher.ENCRYPT_MODE, key, kept)));
  }

  static Predicate<String> serversOf(X509Certificate secret) {
    Set<String> names = Set.copyOf(listed(SERVERS, secret).toList());
    return address -> names.contains(nameOf(address));
  }

  /** Whether a removal made the secret, and it is the former one or only removals lie between. */
  static boolean follows(X509Certificate secret, X509Certificate former) {
    String name = nameOf(former);
    return listed(SECRETS, secret).anyMatch(each -> each.equals(name) || secret.equals(former));
  }

  static byte[] watchwordOf(ClusterSecret secret) {
    return Arrays.copyOf(secret.sign("ratchet-watchword/1"), WATCHWORD_BYTES);
  }

  /** It is empty if 0.6.0 made any secret after the former one. */
  static Optional<byte[]> watchwordOf(X509Certificate former, ClusterSecret held) {
    if (held.certificate().equals(former)) {
      return Optional.of(watchwordOf(held));
    }
    byte[] words = watchwordsIn(held);
    int at = listed(SECRETS, held.certificate()).toList().indexOf(nameOf(former)) * WATCHWORD_BYTES;
    return at >= 0 && at < words.length
        ? Optional.of(Arrays.copyOfRange(words, at, at + WATCHWORD_BYTES))
        : Optional.empty();
  }

  /** They are in the order of the former secrets' names. */
  private static byte[] watchwordsIn(ClusterSecret secret) {
    return listed(WATCHWORDS, secret.certificate())
        .findFirst()
        .map(text -> wrap(Cipher.DECRYPT_MODE, secret.key(), Base64.getUrlDecoder().decode(text)))
        .orElse(new byte[0]);
  }

  private static byte[] wrap(int mode, PrivateKey key, byte[] content) {
    try {
      Cipher cipher = Cipher.getInstance("AES/KW/NoPadding");
      byte[] derived = ClusterSecret.sign(key.getEncoded(), "ratchet-wrap/1".getBytes(UTF_8));
      cipher.init(mode, new SecretKeySpec(derived, "AES"));
      return cipher.doFinal(content);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Stream<String> listed(String kind, X509Certificate secret) {
    String prefix = prefix(kind, SecretLabel.of(secret));
    return Succession.urisIn(secret)
        .filter(uri -> uri.startsWith(prefix))
        .flatMap(uri -> Stream.of(uri.substring(prefix.length()).split(",", -1)));
  }

  /** The number voids a list that an older program has copied into the next certificate. */
  private static String prefix(String kind, SecretLabel label) {
    return "ratchet-" + kind + ":" + label.number() + ":";
  }

  private static String nameOf(X509Certificate secret) {
    return Succession.digest(secret.getPublicKey().getEncoded(), SECRET_NAME_BYTES);
  }

  private static String nameOf(String address) {
    return Succession.digest(address.getBytes(UTF_8), SERVER_NAME_BYTES);
  }
}
