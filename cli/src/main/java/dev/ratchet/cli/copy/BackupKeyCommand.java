package dev.ratchet.cli.copy;

import dev.ratchet.transfer.backup.Output;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.bouncycastle.openpgp.api.OpenPGPKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code ratchet backup-key}. */
@Command(name = "backup-key", description = "Make a pair of keys for encrypted backups.")
public final class BackupKeyCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      description = "The new secret key. The public one goes in FILE.pub.")
  Path file = Path.of("");

  @Override
  public Integer call() throws IOException {
    Path publicFile = Path.of(file + ".pub");
    if (Files.exists(publicFile)) {
      throw new FileAlreadyExistsException(publicFile.toString());
    }
    OpenPGPKey key = OpenPgp.newKey();
    Output.create(file, partial -> Files.writeString(partial, key.toAsciiArmoredString()));
    Files.writeString(publicFile, key.toCertificate().toAsciiArmoredString());
    System.out.printf(
        "Give %s to 'ratchet backup --to'. Keep %s off the servers, in two safe places: nothing else opens those backups.%n",
        publicFile, file);
    return 0;
  }
}
