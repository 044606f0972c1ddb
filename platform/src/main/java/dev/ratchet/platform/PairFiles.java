package dev.ratchet.platform;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * The files of a certificate and its key. Two files cannot change at once, so while they may not
 * fit, a third beside the key holds the last pair whole.
 */
public record PairFiles(Path certificate, Path key) {
  /** What the two files hold. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Content(byte[] chain, byte[] key) {
    public boolean sameAs(Content other) {
      return Arrays.equals(chain, other.chain) && Arrays.equals(key, other.key);
    }
  }

  public Content read() throws IOException {
    try {
      return new Content(Files.readAllBytes(certificate), Files.readAllBytes(key));
    } catch (IOException e) {
      throw new IOException("cannot read the LDAP certificate or its key: " + e, e);
    }
  }

  public boolean hasKept() {
    return Files.exists(spare());
  }

  public Content kept() throws IOException {
    List<byte[]> parts =
        Files.readAllLines(spare()).stream().map(Base64.getDecoder()::decode).toList();
    if (parts.size() != 2) {
      throw new IOException(spare() + " holds no certificate and key");
    }
    return new Content(parts.getFirst(), parts.getLast());
  }

  public void keep(Content pair) throws IOException {
    Base64.Encoder lines = Base64.getEncoder();
    PrivateFiles.replace(
        spare(),
        lines.encodeToString(pair.chain) + "\n" + lines.encodeToString(pair.key) + "\n",
        key);
  }

  /** What an unfinished change has kept stays, since the files may be half changed. */
  public void beginChange() throws IOException {
    if (!hasKept() && Files.exists(certificate) && Files.exists(key)) {
      keep(read());
    }
  }

  /** For files that fit. They are on the disk before the kept pair goes. */
  public void endChange() throws IOException {
    PrivateFiles.sync(certificate);
    PrivateFiles.sync(key);
    Files.deleteIfExists(spare());
  }

  /** Only its owner can read a new key. */
  public void replace(String certificatePem, String keyPem) throws IOException {
    beginChange();
    PrivateFiles.replace(key, keyPem);
    if (Files.exists(certificate)) {
      PrivateFiles.replace(certificate, certificatePem);
    } else {
      Files.writeString(certificate, certificatePem, CREATE, SYNC);
    }
    endChange();
  }

  private Path spare() {
    return Path.of(key + ".last-pair");
  }
}
