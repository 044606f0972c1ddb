package dev.ratchet.server.setup;

import dev.ratchet.peer.trust.ClientAuthority;
import dev.ratchet.peer.trust.ClusterSecret;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.platform.Failures;
import dev.ratchet.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The directory that the host supplies beside the data: whoever holds it can join the cluster. The
 * key that signs certificates for clients lies in another, which no server needs.
 */
public final class Credentials {
  public static final String SECRET = Keyring.FILE_NAME;
  public static final String TRUSTED = "ca.crt";
  public static final String CERTIFICATE = "ldap.crt";
  public static final String KEY = "ldap.key";
  private static final String AUTHORITY_KEY = "ca-key.pem";

  private Credentials() {}

  public static Keyring load(Path directory) throws IOException {
    return Keyring.load(directory.resolve(SECRET));
  }

  public static void replace(Path directory, Keyring keyring) throws IOException {
    try {
      keyring.replace(directory.resolve(SECRET));
    } catch (IOException e) {
      throw new IOException(
          "cannot write %s (%s); if the host supplies it read-only, use 'ratchet secret step'"
              .formatted(directory.resolve(SECRET), Failures.describe(e)),
          e);
    }
  }

  /** Beside the credentials and not among them, so that a copy for another server leaves it out. */
  public static Path defaultAuthority(Path directory) {
    return Path.of(directory.toAbsolutePath().normalize() + "-authority");
  }

  public static Optional<ClientAuthority> loadAuthority(Path authorityDirectory)
      throws IOException {
    return hasAuthority(authorityDirectory)
        ? Optional.of(ClientAuthority.load(authorityDirectory.resolve(AUTHORITY_KEY)))
        : Optional.empty();
  }

  /** It never replaces another authority. */
  public static void saveAuthority(Path authorityDirectory, ClientAuthority authority)
      throws IOException {
    ClientAuthority present = loadAuthority(authorityDirectory).orElse(null);
    if (present == null) {
      try {
        Files.createDirectories(authorityDirectory);
        authority.create(authorityDirectory.resolve(AUTHORITY_KEY));
        authority.addTo(authorityDirectory.resolve(TRUSTED));
      } catch (IOException e) {
        throw new IOException(
            "cannot keep the clients' certificate authority in %s (%s); make that directory, writable for this user"
                .formatted(authorityDirectory, Failures.describe(e)),
            e);
      }
    } else if (!present.equals(authority)) {
      throw new IOException(
          authorityDirectory
              + " already holds another certificate authority; name an empty directory with --authority");
    }
  }

  static boolean exist(Path directory) {
    return Files.exists(directory.resolve(SECRET));
  }

  static boolean hasAuthority(Path authorityDirectory) {
    return Files.exists(authorityDirectory.resolve(AUTHORITY_KEY));
  }

  static void requireOutside(Path directory, Path data) {
    if (directory.toAbsolutePath().normalize().startsWith(data.toAbsolutePath().normalize())) {
      throw new ConfigException(
          directory + " is inside the data directory, so every copy would carry it");
    }
  }

  /**
   * Makes the secret, and a certificate for clients under those names and loopback's. An authority
   * that is left from an earlier founding signs it, so that clients go on trusting.
   */
  static ClusterSecret create(Path directory, UUID clusterId, List<String> hostNames)
      throws IOException {
    Files.createDirectories(directory);
    ClientAuthority authority = authorityIn(defaultAuthority(directory));
    Keyring keyring = Keyring.found(clusterId);
    keyring.create(directory.resolve(SECRET));
    certify(directory, authority, hostNames);
    return keyring.inUse();
  }

  /** It is made if the directory has none. */
  static ClientAuthority authorityIn(Path authorityDirectory) throws IOException {
    ClientAuthority authority =
        loadAuthority(authorityDirectory).orElseGet(ClientAuthority::generate);
    saveAuthority(authorityDirectory, authority);
    return authority;
  }

  /** Writes all but the secret. */
  static void certify(Path directory, ClientAuthority authority, List<String> hostNames)
      throws IOException {
    authority.addTo(directory.resolve(TRUSTED));
    List<String> names = new ArrayList<>(hostNames);
    names.addAll(List.of("localhost", "127.0.0.1", "::1"));
    authority.issue(names).write(directory.resolve(CERTIFICATE), directory.resolve(KEY));
  }

  static void delete(Path directory) throws IOException {
    for (String name : List.of(SECRET, TRUSTED, CERTIFICATE, KEY)) {
      Files.deleteIfExists(directory.resolve(name));
    }
  }
}
