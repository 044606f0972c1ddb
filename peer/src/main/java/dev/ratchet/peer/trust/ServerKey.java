package dev.ratchet.peer.trust;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.platform.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A key of one server's own, by which it can be given the cluster secret again. It lets nobody
 * join. It lies in the data directory, so that a snapshot has it, and names its address, so that a
 * clone makes a new one. Both halves are in Base64.
 */
public record ServerKey(String publicKey, String privateKey) {
  private static final String FILE = "server-key";
  private static final String WORD = "key=";

  /** Makes and stores a new one, unless the directory has one for that address. */
  public static ServerKey of(Path data, String address) throws IOException {
    Path file = data.resolve(FILE);
    List<String> lines = Files.exists(file) ? Files.readAllLines(file, ISO_8859_1) : List.of();
    if (lines.size() == 3 && lines.getFirst().equals(address)) {
      return new ServerKey(lines.get(1), lines.get(2));
    }
    KeyPair pair = Certificates.newKeys();
    ServerKey key =
        new ServerKey(
            Base64.getEncoder().encodeToString(pair.getPublic().getEncoded()),
            Base64.getEncoder().encodeToString(pair.getPrivate().getEncoded()));
    PrivateFiles.replace(file, String.join("\n", address, key.publicKey, key.privateKey));
    return key;
  }

  /** The public key among the details of a server's entry. */
  public static Optional<String> publicIn(String details) {
    return Stream.of(details.split(" ", -1))
        .filter(word -> word.startsWith(WORD))
        .map(word -> word.substring(WORD.length()))
        .findFirst();
  }

  /** The public half, as a word of those details. */
  @Override
  public String toString() {
    return WORD + publicKey;
  }
}
