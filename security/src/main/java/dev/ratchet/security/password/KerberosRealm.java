package dev.ratchet.security.password;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.asn1.ASN1Element;
import com.unboundid.asn1.ASN1Exception;
import com.unboundid.asn1.ASN1Integer;
import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.asn1.ASN1Sequence;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kerby.kerberos.kerb.KrbException;
import org.apache.kerby.kerberos.kerb.crypto.EncryptionHandler;
import org.apache.kerby.kerberos.kerb.type.base.EncryptionKey;
import org.apache.kerby.kerberos.kerb.type.base.EncryptionType;
import org.apache.kerby.kerberos.kerb.type.base.KeyUsage;
import org.jspecify.annotations.Nullable;

/** Makes values of krbPrincipalKey, which MIT's KDC reads with its realm's master key. */
public final class KerberosRealm {
  private static final List<EncryptionType> TYPES =
      List.of(EncryptionType.AES256_CTS_HMAC_SHA1_96, EncryptionType.AES128_CTS_HMAC_SHA1_96);

  /** The salt is stored with the key, which so outlasts a rename of its principal. */
  private static final int STORED_SALT = 4;

  private static final int VERSION_FIELD = 2;

  private final ServiceKeytab.Key master;

  private KerberosRealm(ServiceKeytab.Key master) {
    this.master = master;
  }

  /** By the newest key in a stash file, which is a keytab. Null if it has none that can be used. */
  public static @Nullable KerberosRealm ofStash(byte[] stash) {
    return ServiceKeytab.entries(stash).stream()
        .max(
            Comparator.comparingInt(ServiceKeytab.Key::version)
                .thenComparing(KerberosRealm::isUsable))
        .filter(KerberosRealm::isUsable)
        .map(KerberosRealm::new)
        .orElse(null);
  }

  private static boolean isUsable(ServiceKeytab.Key key) {
    return TYPES.stream().anyMatch(type -> type.getValue() == key.type());
  }

  public boolean has(String principal) {
    return principal.endsWith("@" + master.realm());
  }

  /** A KrbKeySet, whose version follows those of the principal's {@code earlier} ones. */
  public byte[] keys(String principal, byte[] password, List<byte[]> earlier) {
    int at = principal.lastIndexOf('@');
    String salt = principal.substring(at + 1) + principal.substring(0, at).replace("/", "");
    int version = 1 + earlier.stream().mapToInt(KerberosRealm::versionOf).max().orElse(0);
    return fields(
            new ASN1Integer(1),
            new ASN1Integer(1),
            new ASN1Integer(version),
            new ASN1Integer(master.version()),
            new ASN1Sequence(TYPES.stream().map(type -> key(type, salt, password)).toList()))
        .encode();
  }

  private ASN1Element key(EncryptionType type, String salt, byte[] password) {
    try {
      byte[] key =
          EncryptionHandler.string2Key(new String(password, UTF_8), salt, null, type).getKeyData();
      byte[] sealed =
          EncryptionHandler.encrypt(
                  key, new EncryptionKey(master.type(), master.bytes()), KeyUsage.NONE)
              .getCipher();
      ByteBuffer value =
          ByteBuffer.allocate(Short.BYTES + sealed.length).order(ByteOrder.LITTLE_ENDIAN);
      return fields(
          fields(new ASN1Integer(STORED_SALT), new ASN1OctetString(salt)),
          fields(
              new ASN1Integer(type.getValue()),
              new ASN1OctetString(value.putShort((short) key.length).put(sealed).array())));
    } catch (KrbException e) {
      throw new IllegalStateException(e);
    }
  }

  private static int versionOf(byte[] keys) {
    try {
      ASN1Element[] fields = ASN1Sequence.decodeAsSequence(keys).elements();
      return fields.length > VERSION_FIELD
          ? ASN1Integer.decodeAsInteger(fields[VERSION_FIELD].getValue()).intValue()
          : 0;
    } catch (ASN1Exception malformed) {
      return 0;
    }
  }

  /** A sequence whose fields are tagged [0], [1] and so on. */
  private static ASN1Element fields(ASN1Element... values) {
    return new ASN1Sequence(
        IntStream.range(0, values.length)
            .mapToObj(i -> new ASN1Sequence((byte) (0xA0 + i), values[i]))
            .toList());
  }
}
