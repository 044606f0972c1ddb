package dev.ratchet.server.setup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.Folder;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.interop.importing.ImportSettings;
import dev.ratchet.interop.importing.Importer;
import dev.ratchet.peer.trust.ClusterSecret;
import dev.ratchet.platform.Cleanup;
import dev.ratchet.platform.PasswordLine;
import dev.ratchet.platform.PrivateFiles;
import dev.ratchet.platform.StartStep;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.hashing.Passwords;
import dev.ratchet.server.config.ConfigException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a new cluster: its credentials, and its first data directory. The data directory appears by
 * one rename at the end, and a failure takes back all that was made, so it can be tried again.
 * After a kill, the next run does that.
 *
 * @param passwordFile the administrator's password; one is made up if the file is missing
 * @param hostNames for the certificate that clients see
 */
public record Founding(
    Path data,
    Path credentials,
    Path passwordFile,
    List<String> hostNames,
    @Nullable Path ldif,
    List<Path> schemaFiles,
    @Nullable Dn base,
    ImportSettings.Strictness strictness) {
  private static final int PASSWORD_RANDOM_BYTES = 18;

  /** For a first server whose settings are not known. */
  public Importer.Result run(Consumer<String> progress) throws IOException {
    return run(FoundingTicket.issue(null, progress), progress);
  }

  public Importer.Result run(FoundingTicket ticket, Consumer<String> progress) throws IOException {
    if (DataDirectory.isUsed(data)) {
      throw new ConfigException(
          data
              + " already holds a data directory, which init never replaces; choose an empty one."
              + " If no second server ever joined it, --keep-entries founds it again");
    }
    Credentials.requireOutside(credentials, data);
    if (Credentials.exist(credentials) && !takeBackKilledRun()) {
      throw new ConfigException(
          credentials
              + " already holds a cluster's credentials. To add a server to that cluster, run serve"
              + " on an empty data directory; for a new cluster, choose another directory");
    }
    boolean newPassword = !Files.exists(passwordFile);
    byte[] password = newPassword ? randomPassword() : readPassword();
    StartStep<byte[]> hash = StartStep.start("hash", () -> Passwords.hash(password));
    if (!Files.isWritable(Files.createDirectories(credentials))) {
      throw new AccessDeniedException(credentials.toString());
    }
    UUID clusterId = UUID.randomUUID();
    try (DataDirectory directory = lock(clusterId.toString())) {
      directory.sweep();
      // First, so that the next run knows the credentials for this one's if it is killed.
      Folder staged = directory.stageFounding();
      // Certificates take half a second to make, which the import need not wait for.
      StartStep<ClusterSecret> secret =
          StartStep.start(
              "credentials", () -> Credentials.create(credentials, clusterId, hostNames));
      Cleanup.Step takeBack =
          () -> {
            secret.outcome();
            // A run for another data directory may have been first, and uses the password too.
            if (clusterOfCredentials().map(clusterId.toString()::equals).orElse(true)) {
              Credentials.delete(credentials);
              if (newPassword) {
                Files.deleteIfExists(passwordFile);
              }
            }
          };
      try (Cleanup cleanup = new Cleanup(takeBack)) {
        Importer.Result result;
        try {
          if (newPassword) {
            savePassword(password);
          }
          result = fill(staged, hash.get(), progress);
          secret.get();
        } catch (IOException | RuntimeException e) {
          staged.delete();
          throw e;
        }
        FileDisk disk = directory.open(staged, JournalListener.NONE);
        ticket.putOn(disk);
        disk.saveIdentity(Identity.founding());
        cleanup.cancelAfter(() -> directory.switchTo(disk));
        return result;
      }
    }
  }

  /** Deletes the credentials if a run that was killed made them for this data directory. */
  private boolean takeBackKilledRun() throws IOException {
    String clusterId = clusterOfCredentials().orElse(null);
    if (clusterId == null || !DataDirectory.isBeingFounded(data, clusterId)) {
      return false;
    }
    try (var _ = lock(clusterId)) {
      // A live run may have finished before the lock was taken.
      boolean killed = DataDirectory.isBeingFounded(data, clusterId);
      if (killed) {
        Credentials.delete(credentials);
      }
      return killed;
    }
  }

  private Optional<String> clusterOfCredentials() {
    try {
      return Optional.of(Credentials.load(credentials).clusterId().toString());
    } catch (IOException | RuntimeException unreadable) {
      return Optional.empty();
    }
  }

  private DataDirectory lock(String clusterId) throws IOException {
    return new DataDirectory(data, clusterId, DiskLimits.of(Long.MAX_VALUE, 0));
  }

  private Importer.Result fill(Folder staged, byte[] passwordHash, Consumer<String> progress)
      throws IOException {
    int threads = Runtime.getRuntime().availableProcessors();
    Path entries = DataDirectory.entriesOf(staged);
    return Importer.run(
        new ImportSettings(entries, ldif, schemaFiles, base, passwordHash, strictness, threads),
        progress);
  }

  private void savePassword(byte[] password) throws IOException {
    PrivateFiles.create(passwordFile, new String(password, StandardCharsets.US_ASCII));
  }

  private static byte[] randomPassword() {
    byte[] random = new byte[PASSWORD_RANDOM_BYTES];
    new SecureRandom().nextBytes(random);
    // No leading dash, which a shell command would take for an option.
    random[0] &= 0x7F;
    return Base64.getUrlEncoder().encode(random);
  }

  private byte[] readPassword() throws IOException {
    String password = PasswordLine.of(passwordFile);
    if (password.isEmpty()) {
      throw new ConfigException(passwordFile + " is empty; put a password in it, or delete it");
    }
    return password.getBytes(UTF_8);
  }
}
