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
import java.util.Arrays;
import java.util.Enumeration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1Sequence;
import org.bouncycastle.asn1.ASN1Set;
import org.bouncycastle.asn1.pkcs.ContentInfo;
import org.bouncycastle.asn1.pkcs.SignedData;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Certificate;
import org.bouncycastle.asn1.x509.CertificateList;
import org.bouncycastle.asn1.x509.Extension;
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

  private final long[] revoked;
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

  boolean revokes(X509Certificate certificate) {
    byte[] issuer = canonical(certificate.getIssuerX500Principal());
    return Arrays.binarySearch(revoked, key(issuer, certificate.getSerialNumber())) >= 0;
  }

  private int heapBytes() {
    return OVERHEAD_BYTES + Long.BYTES * revoked.length;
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

  private static void read(CertificateList list, LongConsumer keys) {
    byte[] issuer = canonical(list.getIssuer());
    for (Enumeration<?> all = list.getRevokedCertificateEnumeration(); all.hasMoreElements(); ) {
      TBSCertList.CRLEntry entry = (TBSCertList.CRLEntry) all.nextElement();
      // It holds for the entries that follow too (RFC 5280, 5.3.3).
      if (GeneralNames.fromExtensions(entry.getExtensions(), Extension.certificateIssuer)
          instanceof GeneralNames other) {
        issuer = canonical(X500Name.getInstance(other.getNames()[0].getName()));
      }
      keys.accept(key(issuer, entry.getUserCertificate().getValue()));
    }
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
