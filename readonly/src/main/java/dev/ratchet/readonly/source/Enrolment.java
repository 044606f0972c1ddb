package dev.ratchet.readonly.source;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.EnrolmentRemovals;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The entry under cn=config that lets a read-only server and its clones follow. Its members are the
 * people whose passwords they hold.
 *
 * @param certificate the follower's, as PEM
 * @param sourceKey the certificate and key that full servers show it, as PEM
 */
public record Enrolment(long id, String name, String certificate, String sourceKey) {
  public static final String CLASS = Configuration.ENROLMENT_CLASS;
  public static final String CERTIFICATE = EnrolmentRemovals.CERTIFICATE;
  public static final String SOURCE_KEY = EnrolmentRemovals.SOURCE_KEY;

  /** Throws {@link IllegalArgumentException} unless the name is usable. */
  public static Dn dnOf(String name) {
    if (!name.matches("\\w[\\w.-]{0,63}")) {
      throw new IllegalArgumentException(
          "a read-only server's name has up to 64 letters, digits, '_', '.' and '-'");
    }
    return Dn.of("cn=" + name + ",cn=config");
  }

  public static String nameOf(Entry enrolment) {
    return EnrolmentRemovals.nameOf(enrolment);
  }

  static String certificateOf(Entry enrolment) {
    return Objects.requireNonNullElse(text(enrolment.state(), CERTIFICATE), "");
  }

  /** It also finds a deleted one, whose key proves to the follower that it has been removed. */
  static Optional<Enrolment> find(Directory directory, Credential.Label label) {
    Dn dn = dnOf(label.name());
    return read(directory, label.entryId(), label.name())
        .or(() ->
            Optional.ofNullable(directory.get(dn))
                .flatMap(entry -> read(directory, entry.id(), label.name())));
  }

  private static Optional<Enrolment> read(Directory directory, long id, String name) {
    EntryState state =
        StateCodec.decode(
            directory.published().store().database().get(Family.ENTRIES, Keys.number(id)));
    // Only administrators can write under cn=config.
    if (state.name() instanceof Name place
        && place.parent() == EntryId.CONFIG
        && place.normalizedRdn().equals(dnOf(name).rdn().normalized())
        && text(state, CERTIFICATE) instanceof String certificate
        && text(state, SOURCE_KEY) instanceof String key) {
      return Optional.of(new Enrolment(id, name.toLowerCase(Locale.ROOT), certificate, key));
    }
    return Optional.empty();
  }

  private static @Nullable String text(EntryState state, String attribute) {
    return state.attribute(attribute) instanceof AttributeState held && !held.values().isEmpty()
        ? new String(held.values().getFirst(), US_ASCII)
        : null;
  }

  /** Whether its entry is live, and still has that certificate. */
  boolean holdsIn(Directory directory) {
    return directory.get(id) instanceof Entry entry && certificate.equals(certificateOf(entry));
  }

  @Override
  public String toString() {
    return name;
  }
}
