package dev.ratchet.cli.copy;

import dev.ratchet.archive.folder.Encryption;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that says who can read a backup or an archive. */
final class Recipients {
  @Option(
      names = "--to",
      paramLabel = "FILE",
      description =
          "Encrypt it to this public key, from backup-key or GnuPG. It may be given several times.")
  List<Path> publicKeys = List.of();

  /** Null if none was given. */
  @Nullable Encryption encryption() {
    return publicKeys.isEmpty() ? null : plain -> OpenPgp.encrypted(plain, publicKeys);
  }
}
