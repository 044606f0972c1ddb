package dev.ratchet.peer.trust;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.platform.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The cluster secrets that one server or operator accepts. The first is the one that it presents.
 *
 * <p>A rotation goes {@code [old]}, {@code [old, new]}, {@code [new, old]}, {@code [new]}. Holders
 * of neighbouring steps accept each other, so all must have taken one step before any takes the
 * next.
 */
public record Keyring(List<ClusterSecret> secrets) {
  /** The host supplies it outside the data directory, so a copied disk alone cannot join. */
  public static final String FILE_NAME = "cluster-secret.pem";

  /** Throws IllegalArgumentException, naming the fault. */
  public static Keyring parse(String pem) {
    List<ClusterSecret> secrets = Pem.readPairs(pem, ClusterSecret::new);
    if (secrets.size() > 2
        || !secrets.getFirst().clusterId().equals(secrets.getLast().clusterId())) {
      throw new IllegalArgumentException("it must hold one or two secrets of one cluster");
    }
    return new Keyring(secrets);
  }

  public static Keyring found(UUID clusterId) {
    return new Keyring(
        List.of(Certificates.newSecret(new SecretLabel(clusterId, 1), _ -> List.of())));
  }

  public static Keyring load(Path file) throws IOException {
    try {
      return parse(Files.readString(file, ISO_8859_1));
    } catch (NoSuchFileException e) {
      throw new IOException(
          "no cluster secret at " + file + ": copy it from a server of the cluster", e);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " is not a cluster secret: " + e.getMessage(), e);
    }
  }

  /** For a new cluster. It never replaces a file. */
  public void create(Path file) throws IOException {
    PrivateFiles.create(file, pem());
  }

  /** Whole or not at all. A file that already holds these secrets need not be writable. */
  public void replace(Path file) throws IOException {
    if (!Files.exists(file) || !Files.readString(file, ISO_8859_1).equals(pem())) {
      PrivateFiles.replace(file, pem());
    }
  }

  public String pem() {
    return secrets.stream()
        .map(secret -> Pem.of(secret.certificate()) + Pem.of(secret.key()))
        .collect(Collectors.joining());
  }

  public ClusterSecret inUse() {
    return secrets.getFirst();
  }

  public UUID clusterId() {
    return inUse().clusterId();
  }

  public ClusterSecret newest() {
    return Collections.max(secrets, ClusterSecret::compareAge);
  }

  public boolean accepts(Certificate certificate) {
    return secrets.getFirst().certificate().equals(certificate)
        || secrets.getLast().certificate().equals(certificate);
  }

  /** Whether a {@link Succession} notice proves that the cluster has left this keyring behind. */
  public boolean isShutOutBy(String notice) {
    return Succession.shutsOut(notice, this);
  }

  /** The {@link Succession} notices of the rotations that led to the secret in use. */
  public List<String> notices() {
    return Succession.noticesIn(inUse().certificate()).toList();
  }

  public boolean rotating() {
    return secrets.size() > 1;
  }

  /** Whether it holds a new secret that it does not present yet. */
  public boolean staged() {
    return !inUse().equals(newest());
  }

  /** A rotation's first step, with a secret that is numbered above {@code highestKnown}. */
  public Keyring stage(int highestKnown) {
    return stage(highestKnown, List.of());
  }

  /** The same, with a secret that these servers get later if they are away or reverted. */
  public Keyring stage(int highestKnown, Collection<String> entitled) {
    SecretLabel label =
        new SecretLabel(clusterId(), Math.max(highestKnown, newest().label().number()) + 1);
    ClusterSecret next =
        Certificates.newSecret(
            label,
            keys -> {
              List<String> uris = new ArrayList<>(Succession.noticesFor(keys.getPublic(), this));
              if (!entitled.isEmpty()) {
                uris.addAll(Entitlement.urisFor(label, keys.getPrivate(), this, entitled));
              }
              return uris;
            });
    return new Keyring(List.of(inUse(), next));
  }

  /** Tells the addresses that the secret in use has an {@link Entitlement} for. */
  public Predicate<String> entitled() {
    return Entitlement.serversOf(inUse().certificate());
  }

  /** Whether a removal made the secret in use. */
  public boolean isOfRemoval() {
    return Entitlement.follows(inUse().certificate(), inUse().certificate());
  }

  /** Whether this is the outcome of removals alone, for a server that holds that secret. */
  public boolean follows(X509Certificate former) {
    return !rotating() && Entitlement.follows(inUse().certificate(), former);
  }

  /** The next of a rotation's three steps. */
  public Keyring step() {
    if (!rotating()) {
      return stage(0);
    }
    return new Keyring(staged() ? List.of(newest(), inUse()) : List.of(inUse()));
  }

  /** Throws IllegalArgumentException if going on to {@code next} would undo a rotation. */
  public void requireForward(Keyring next) {
    if (!clusterId().equals(next.clusterId())) {
      throw new IllegalArgumentException("it belongs to another cluster");
    }
    if (ClusterSecret.compareAge(next.inUse(), inUse()) < 0
        || ClusterSecret.compareAge(next.oldest(), oldest()) < 0) {
      throw new IllegalArgumentException(
          "it would bring back secret %d, which has been replaced"
              .formatted(next.oldest().label().number()));
    }
  }

  /** Whether {@code next} would lose a staged secret to an earlier one, or to none. */
  public boolean stagesLaterThan(Keyring next) {
    return inUse().equals(next.inUse()) && ClusterSecret.compareAge(newest(), next.newest()) > 0;
  }

  /** Such as "uses secret 2, and also accepts secret 1". It reveals no key. */
  @Override
  public String toString() {
    return "uses secret "
        + inUse().label().number()
        + (rotating() ? ", and also accepts secret " + secrets.getLast().label().number() : "");
  }

  public ClusterSecret oldest() {
    return Collections.min(secrets, ClusterSecret::compareAge);
  }
}
