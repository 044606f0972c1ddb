package dev.ratchet.server;

import dev.ratchet.peer.ClusterSecret;
import dev.ratchet.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** The directory that the host supplies beside the data: whoever holds it can join the cluster. */
public final class Credentials {
  static final String SECRET = "cluster-secret.pem";

  private Credentials() {}

  public static ClusterSecret load(Path directory) throws IOException {
    return ClusterSecret.load(directory.resolve(SECRET));
  }

  static boolean exist(Path directory) {
    return Files.exists(directory.resolve(SECRET));
  }

  static void requireOutside(Path directory, Path data) {
    if (directory.toAbsolutePath().normalize().startsWith(data.toAbsolutePath().normalize())) {
      throw new ConfigException(
          directory + " is inside the data directory, so every copy would carry it");
    }
  }

  /** Makes the secret, its public certificate, and a client-facing certificate for those names. */
  static ClusterSecret create(Path directory, UUID clusterId, List<String> hostNames)
      throws IOException {
    Files.createDirectories(directory);
    ClusterSecret secret = ClusterSecret.create(directory.resolve(SECRET), clusterId);
    secret.writeCertificate(directory.resolve("ca.crt"));
    secret.issue(hostNames).write(directory.resolve("ldap.crt"), directory.resolve("ldap.key"));
    return secret;
  }

  static void delete(Path directory) throws IOException {
    for (String name : List.of(SECRET, "ca.crt", "ldap.crt", "ldap.key")) {
      Files.deleteIfExists(directory.resolve(name));
    }
  }
}
