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
 * A key of one server's own, by which it can be given the cluster secret. It lets nobody join. Its
 * file names the server's address, so that a clone makes a new one. Both halves are in Base64.
 */
public record ServerKey(String publicKey, String privateKey) {
  /** Each server has one of each. Both lie in its data directory, so that a snapshot has them. */
  public enum Kind {
    /** It lies nowhere else, so no copy of the credentials has it. */
    DISK("server-key", "key="),

    /** It also lies among the credentials, so that it outlasts the disk. */
    SPARE("spare-key", "spare=");

    private final String file;
    private final String word;

    Kind(String file, String word) {
      this.file = file;
      this.word = word;
    }

    /** The directory's key, if that is for this address. */
    public Optional<ServerKey> read(Path directory, String address) throws IOException {
      Path path = directory.resolve(file);
      List<String> lines =
          Files.isReadable(path) ? Files.readAllLines(path, ISO_8859_1) : List.of();
      return lines.size() == 3 && lines.getFirst().equals(address)
          ? Optional.of(new ServerKey(lines.get(1), lines.get(2)))
          : Optional.empty();
    }

    /** It replaces any other server's key there. */
    public void keep(ServerKey key, Path directory, String address) throws IOException {
      if (!read(directory, address).equals(Optional.of(key))) {
        PrivateFiles.replace(
            directory.resolve(file), String.join("\n", address, key.publicKey, key.privateKey));
      }
    }

    /** The public half, as a word for the details of a server's entry. */
    public String wordFor(ServerKey key) {
      return word + key.publicKey;
    }

    public Optional<String> publicIn(String details) {
      return Stream.of(details.split(" ", -1))
          .filter(each -> each.startsWith(word))
          .map(each -> each.substring(word.length()))
          .findFirst();
    }
  }

  /** An archive's, from its credentials. It is made if they have none. */
  public static ServerKey ofArchive(Path credentials) throws IOException {
    Path file = credentials.resolve("archive-key");
    if (Files.exists(credentials.resolve(Kind.SPARE.file))) {
      // The archive would fetch the secret that the removal of that server makes.
      throw new IOException(credentials + " belongs to a server");
    } else if (!Files.exists(file)) {
      ServerKey key = generate();
      PrivateFiles.replace(file, key.publicKey + "\n" + key.privateKey);
    }
    List<String> lines = Files.readAllLines(file, ISO_8859_1);
    if (lines.size() != 2) {
      throw new IOException(file + " is damaged; delete it");
    }
    return new ServerKey(lines.getFirst(), lines.getLast());
  }

  public static ServerKey generate() {
    KeyPair pair = Certificates.newKeys();
    return new ServerKey(
        Base64.getEncoder().encodeToString(pair.getPublic().getEncoded()),
        Base64.getEncoder().encodeToString(pair.getPrivate().getEncoded()));
  }

  /** It reveals no private half. */
  @Override
  public String toString() {
    return publicKey;
  }
}
