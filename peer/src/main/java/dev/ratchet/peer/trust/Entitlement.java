package dev.ratchet.peer.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Who may be given a secret again without an operator. A secret that a removal made names, in its
 * certificate, the servers that it was given to and the secrets that only removals have ended. Any
 * other rotation names none, and so ends all old secrets for good.
 */
final class Entitlement {
  private static final String SECRETS = "former";
  private static final String SERVERS = "given";
  private static final int SECRETS_KEPT = 100;
  private static final int SECRET_NAME_BYTES = 15;
  private static final int SERVER_NAME_BYTES = 6;

  private Entitlement() {}

  /** The URIs for the certificate of the secret that replaces another after a removal. */
  static List<String> urisFor(
      SecretLabel next, ClusterSecret replaced, Collection<String> servers) {
    Stream<String> secrets =
        Stream.concat(Stream.of(nameOf(replaced.certificate())), listed(SECRETS, replaced));
    return List.of(
        prefix(SECRETS, next) + String.join(",", secrets.limit(SECRETS_KEPT).toList()),
        prefix(SERVERS, next)
            + String.join(",", servers.stream().map(Entitlement::nameOf).toList()));
  }

  static boolean holds(ClusterSecret secret, String address, X509Certificate former) {
    return listed(SECRETS, secret).anyMatch(nameOf(former)::equals)
        && listed(SERVERS, secret).anyMatch(nameOf(address)::equals);
  }

  private static Stream<String> listed(String kind, ClusterSecret secret) {
    String prefix = prefix(kind, secret.label());
    return Succession.urisIn(secret.certificate())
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
