package dev.ratchet.peer.trust;

import java.security.cert.X509Certificate;
import java.util.UUID;

/**
 * The public part of a cluster secret, by which two ends that refuse each other can say why.
 *
 * @param number 1 when the cluster is founded, and higher after each rotation
 */
public record SecretLabel(UUID clusterId, int number) {
  /** The next step for whoever holds a secret that has been replaced. */
  public static final String REMEDY =
      "copy " + Keyring.FILE_NAME + " from a server that is serving";

  private static final String UNIT = "OU=secret ";

  /** The cluster's ID is the serial number. Certificates of 0.3.0 and older carry no number. */
  public static SecretLabel of(X509Certificate certificate) {
    var serial = certificate.getSerialNumber();
    int number = 1;
    for (String part : certificate.getSubjectX500Principal().getName().split(",", -1)) {
      if (part.startsWith(UNIT)) {
        number = Integer.parseInt(part.substring(UNIT.length()));
      }
    }
    return new SecretLabel(
        new UUID(serial.shiftRight(Long.SIZE).longValue(), serial.longValue()), number);
  }

  /** Reads {@link #text}. Throws IllegalArgumentException on anything else. */
  public static SecretLabel parse(String text) {
    int slash = text.indexOf('/');
    return new SecretLabel(
        UUID.fromString(text.substring(0, Math.max(slash, 0))),
        Integer.parseInt(text.substring(slash + 1)));
  }

  public String text() {
    return clusterId + "/" + number;
  }

  String subject() {
    return "CN=Ratchet cluster " + clusterId + "," + UNIT + number;
  }

  public boolean isReplacedBy(SecretLabel other) {
    return clusterId.equals(other.clusterId) && number < other.number;
  }

  /** Tells the holder of this secret why it and a server that shows the other cannot meet. */
  public String explainMismatch(SecretLabel server) {
    if (!clusterId.equals(server.clusterId)) {
      return "it belongs to another cluster (%s) than these credentials (%s)"
          .formatted(server.clusterId, clusterId);
    } else if (number < server.number) {
      return "it uses cluster secret %d, and these credentials hold the replaced secret %d; %s"
          .formatted(server.number, number, REMEDY);
    } else if (number > server.number) {
      return "it holds the replaced cluster secret %d, and needs secret %d; %s into its credentials directory"
          .formatted(server.number, number, REMEDY);
    }
    return "it holds a different cluster secret %d, from a separate rotation; %s on one side to all of the other side, and restart those"
        .formatted(number, REMEDY);
  }
}
