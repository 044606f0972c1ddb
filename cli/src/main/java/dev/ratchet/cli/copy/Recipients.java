package dev.ratchet.cli.copy;

import dev.ratchet.archive.folder.Encryption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bouncycastle.openpgp.PGPPublicKey;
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

  private record Keys(List<Path> files, List<PGPPublicKey> keys) implements Encryption {
    @Override
    public Content encrypted(Content plain) {
      return OpenPgp.encrypted(plain, keys);
    }

    @Override
    public String recipients() {
      return keys.stream().map(PGPPublicKey::getKeyID).sorted().toList().toString();
    }

    @Override
    public Encryption reread() throws IOException {
      return new Keys(files, OpenPgp.recipients(files));
    }
  }

  /** Null if none was given. */
  @Nullable Encryption encryption() throws IOException {
    return publicKeys.isEmpty() ? null : new Keys(publicKeys, OpenPgp.recipients(publicKeys));
  }
}
