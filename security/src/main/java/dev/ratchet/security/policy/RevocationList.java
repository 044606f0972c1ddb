package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ratchet.model.Sha256;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Enumeration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1Enumerated;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1Sequence;
import org.bouncycastle.asn1.ASN1Set;
import org.bouncycastle.asn1.pkcs.ContentInfo;
import org.bouncycastle.asn1.pkcs.SignedData;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.Certificate;
import org.bouncycastle.asn1.x509.CertificateList;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.TBSCertList;

/**
 * One value of ratchetRevocationList, as eight bytes for each certificate: a hash of its issuer and
 * its number. The JDK's objects take about a thousand.
 */
public final class RevocationList {
  /** By the value's digest, so that one thread parses it, once. */
  private static final Cache<ByteBuffer, RevocationList> PARSED =
      Caffeine.newBuilder()
          .maximumWeight(Revocations.MAX_BYTES / 2)
          .weigher((ByteBuffer _, RevocationList list) -> list.heapBytes())
          .build();

  private static final int OVERHEAD_BYTES = 256;

  /** When a list was made. Its number orders those of one second. */
  private record Issue(long millis, BigInteger number) {
    static final Comparator<Issue> ORDER =
        Comparator.comparingLong(Issue::millis).thenComparing(Issue::number);
  }

  /** The certificates that one list puts on hold, and those that it releases. Both are sorted. */
  private record Holds(Issue issue, long[] held, long[] released) {}

  private final long[] revoked;
  private final List<Holds> holds = new ArrayList<>();
  private final boolean whole;

  private RevocationList(byte[] value) {
    LongStream.Builder keys = LongStream.builder();
    AtomicBoolean any = new AtomicBoolean();
    whole =
        CertificateFile.read(
                value,
                item -> {
                  for (CertificateList list : listsIn(ASN1Sequence.getInstance(item))) {
                    any.set(true);
                    read(list, keys);
                  }
                })
            && any.get();
    revoked = keys.build().sorted().toArray();
  }

  public static RevocationList of(byte[] value) {
    return PARSED.get(
        ByteBuffer.wrap(Sha256.newDigest().digest(value)), _ -> new RevocationList(value));
  }

  /** If it is not, it revokes what came before the fault. */
  public boolean isWhole() {
    return whole;
  }

  /** A hold lasts until a later list releases it (RFC 5280, 5.3.1). Nothing ends a revocation. */
  static boolean revoke(List<RevocationList> lists, X509Certificate certificate) {
    long key = key(canonical(certificate.getIssuerX500Principal()), certificate.getSerialNumber());
    Optional<Issue> release = latest(lists, Holds::released, key);
    return lists.stream().anyMatch(list -> Arrays.binarySearch(list.revoked, key) >= 0)
        || latest(lists, Holds::held, key)
            .filter(hold -> release.isEmpty() || Issue.ORDER.compare(hold, release.get()) >= 0)
            .isPresent();
  }

  private static Optional<Issue> latest(
      List<RevocationList> lists, Function<Holds, long[]> keys, long key) {
    return lists.stream()
        .flatMap(list -> list.holds.stream())
        .filter(holds -> Arrays.binarySearch(keys.apply(holds), key) >= 0)
        .map(Holds::issue)
        .max(Issue.ORDER);
  }

  private int heapBytes() {
    return OVERHEAD_BYTES
        + Long.BYTES * revoked.length
        + holds.stream()
            .mapToInt(
                each -> OVERHEAD_BYTES + Long.BYTES * (each.held.length + each.released.length))
            .sum();
  }

  /** The item is a list, a PKCS #7 bundle or a certificate. Anything else throws. */
  private static List<CertificateList> listsIn(ASN1Sequence item) {
    if (item.getObjectAt(0) instanceof ASN1ObjectIdentifier) {
      SignedData bundle = SignedData.getInstance(ContentInfo.getInstance(item).getContent());
      return bundle.getCRLs() instanceof ASN1Set lists
          ? Stream.of(lists.toArray()).map(CertificateList::getInstance).toList()
          : List.of();
    }
    try {
      return List.of(CertificateList.getInstance(item));
    } catch (IllegalArgumentException noList) {
      var _ = Certificate.getInstance(item);
      return List.of();
    }
  }

  private void read(CertificateList list, LongConsumer keys) {
    LongStream.Builder held = LongStream.builder();
    LongStream.Builder released = LongStream.builder();
    byte[] issuer = canonical(list.getIssuer());
    for (Enumeration<?> all = list.getRevokedCertificateEnumeration(); all.hasMoreElements(); ) {
      TBSCertList.CRLEntry entry = (TBSCertList.CRLEntry) all.nextElement();
      // It holds for the entries that follow too (RFC 5280, 5.3.3).
      if (GeneralNames.fromExtensions(entry.getExtensions(), Extension.certificateIssuer)
          instanceof GeneralNames other) {
        issuer = canonical(X500Name.getInstance(other.getNames()[0].getName()));
      }
      LongConsumer kind =
          switch (reasonOf(entry)) {
            case CRLReason.certificateHold -> held;
            case CRLReason.removeFromCRL -> released;
            default -> keys;
          };
      kind.accept(key(issuer, entry.getUserCertificate().getValue()));
    }
    Holds own =
        new Holds(
            issueOf(list), held.build().sorted().toArray(), released.build().sorted().toArray());
    if (own.held.length + own.released.length > 0) {
      holds.add(own);
    }
  }

  private static int reasonOf(TBSCertList.CRLEntry entry) {
    return Extensions.getExtensionParsedValue(entry.getExtensions(), Extension.reasonCode)
            instanceof ASN1Enumerated reason
        ? reason.getValue().intValue()
        : CRLReason.unspecified;
  }

  private static Issue issueOf(CertificateList list) {
    return new Issue(
        list.getThisUpdate().getDate().toInstant().toEpochMilli(),
        Extensions.getExtensionParsedValue(
                    list.getTBSCertList().getExtensions(), Extension.cRLNumber)
                instanceof ASN1Integer number
            ? number.getValue()
            : BigInteger.ZERO);
  }

  private static byte[] canonical(X500Name name) {
    try {
      return canonical(new X500Principal(name.getEncoded()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] canonical(X500Principal name) {
    return name.getName(X500Principal.CANONICAL).getBytes(UTF_8);
  }

  private static long key(byte[] issuer, BigInteger number) {
    MessageDigest digest = Sha256.newDigest();
    digest.update(issuer);
    digest.update((byte) 0);
    return ByteBuffer.wrap(digest.digest(number.toByteArray())).getLong();
  }
}
