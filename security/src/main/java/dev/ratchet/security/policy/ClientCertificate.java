package dev.ratchet.security.policy;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.MalformedException;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A chain whose first key a client has proved to hold. TLS has checked nothing else about it. */
public final class ClientCertificate {
  private record Judged(List<CertificateRule> rules, List<CertificateRule> trusting, long until) {}

  private final List<X509Certificate> chain;
  private volatile @Nullable Judged judged;

  public ClientCertificate(List<X509Certificate> chain) {
    this.chain = chain;
  }

  public static ClientCertificate read(ByteReader in) {
    List<X509Certificate> chain =
        in.list(each -> CertificateRule.certificatesIn(each.bytes())).stream()
            .flatMap(List::stream)
            .toList();
    if (chain.isEmpty()) {
      throw new MalformedException("a chain has no certificate");
    }
    return new ClientCertificate(chain);
  }

  public void write(ByteWriter out) {
    out.list(
        chain,
        (certificate, to) -> {
          try {
            to.bytes(certificate.getEncoded());
          } catch (CertificateEncodingException e) {
            throw new IllegalStateException(e);
          }
        });
  }

  /**
   * Open connections keep asking, so signatures are checked again only when the rules change or a
   * certificate expires.
   */
  @SuppressWarnings("ReferenceEquality")
  public List<CertificateRule> trustedBy(List<CertificateRule> rules, long now) {
    Judged last = judged;
    if (last == null || last.rules != rules || now > last.until) {
      List<CertificateRule> trusting =
          rules.stream().filter(rule -> rule.trusts(chain, now)).toList();
      long until =
          trusting.stream()
              .mapToLong(rule -> rule.nextExpiry(chain, now))
              .min()
              .orElse(Long.MAX_VALUE);
      last = new Judged(rules, trusting, until);
      judged = last;
    }
    return last.trusting;
  }

  public Stream<String> names(CertificateField field) {
    return field.namesIn(chain.getFirst());
  }

  @Override
  public String toString() {
    return "certificate %x of %s"
        .formatted(
            chain.getFirst().getSerialNumber(),
            chain.getFirst().getSubjectX500Principal().getName());
  }
}
