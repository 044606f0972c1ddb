package dev.ratchet.security.policy;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.EntryId;
import java.io.ByteArrayInputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A ratchetCertificateRule entry: whose certificates sign in, and as which accounts. */
public final class CertificateRule {
  static final String CLASS = "ratchetCertificateRule";

  private final long id;
  private final Authorities authorities;
  private final Revocations revocations;
  private final CertificateField field;
  private final Scopes scopes;

  private CertificateRule(Entry entry, CertificateField field, Revocations revocations) {
    this.field = field;
    this.revocations = revocations;
    id = entry.id();
    authorities =
        new Authorities(
            entry.values(entry.schema().attr("ratchetAuthority")).stream()
                .flatMap(value -> certificatesIn(value).stream())
                .toList(),
            field);
    scopes = Scopes.read(entry);
  }

  public static boolean isClass(byte[] objectClass) {
    return ReadRule.isClass(objectClass, CLASS);
  }

  /** Null if the entry is no such rule. */
  static @Nullable CertificateRule read(Entry entry, Revocations revocations) {
    return entry.values(Types.OBJECT_CLASS.attr()).stream().anyMatch(CertificateRule::isClass)
            && entry.first(entry.schema().attr("ratchetCertificateField")) instanceof byte[] name
            && CertificateField.named(name) instanceof CertificateField field
        ? new CertificateRule(entry, field, revocations)
        : null;
  }

  /** Reads PEM or DER. Empty if it is malformed. */
  public static List<X509Certificate> certificatesIn(byte[] value) {
    try {
      return CertificateFactory.getInstance("X.509")
          .generateCertificates(new ByteArrayInputStream(value))
          .stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (CertificateException malformed) {
      return List.of();
    }
  }

  public CertificateField field() {
    return field;
  }

  Scopes scopes() {
    return scopes;
  }

  public boolean covers(Entry account) {
    return account.isWithin(EntryId.BASE) && scopes.depth(account) != Scopes.NOT_COVERED;
  }

  /**
   * Whether the chain leads to one of the authorities, and is good for a TLS client at that time.
   */
  boolean trusts(List<X509Certificate> chain, long now) {
    return revocations.areWholeIn(id) && authorities.vouchFor(chain, now, revocations::revokes);
  }

  /** Until when a yes from {@link #trusts} holds at least. */
  long nextExpiry(List<X509Certificate> chain, long now) {
    return authorities.nextExpiry(chain, now);
  }
}
