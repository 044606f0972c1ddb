package dev.ratchet.cli.copy;

import dev.ratchet.archive.restore.Moment;
import dev.ratchet.server.setup.Scratch;
import dev.ratchet.transfer.backup.BackupFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of a command that reads a backup. */
public final class BackupKey {
  @Option(
      names = "--key",
      paramLabel = "FILE",
      description = "The secret key, if the backup or archive is encrypted.")
  @Nullable Path secret;

  private OpenPgp.@Nullable SecretKeys keys;

  /** For a command that has no {@link Scratch} of its own. */
  BackupFile open(Path file) throws IOException {
    if (!OpenPgp.isMessage(file)) {
      return BackupFile.open(file);
    }
    try (Scratch scratch = Scratch.forBackup()) {
      return open(file, scratch);
    }
  }

  /**
   * An encrypted one is first checked whole, into a scratch file that loses its name once it is
   * open.
   */
  public BackupFile open(Path file, Scratch scratch) throws IOException {
    if (!OpenPgp.isMessage(file)) {
      return BackupFile.open(file);
    }

    Path plain = scratch.folder.resolve("decrypted");
    try (OutputStream out = Files.newOutputStream(plain)) {
      keysFor(file).decrypt(file, out);
      return BackupFile.open(file, plain);
    } finally {
      Files.deleteIfExists(plain);
    }
  }

  /** For the changes in an archive's folder. */
  Moment.Key forChangesIn(Path folder) {
    return message -> {
      ByteArrayOutputStream plain = new ByteArrayOutputStream();
      keysFor(folder).decrypt(new ByteArrayInputStream(message), folder, plain);
      return plain.toByteArray();
    };
  }

  private OpenPgp.SecretKeys keysFor(Path file) throws IOException {
    if (secret == null) {
      throw new IOException(file + " is encrypted; give its secret key with --key");
    }
    keys = keys == null ? new OpenPgp.SecretKeys(secret) : keys;
    return keys;
  }
}
