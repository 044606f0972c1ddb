package dev.ratchet.security.password;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import javax.security.auth.kerberos.KerberosKey;
import javax.security.auth.kerberos.KerberosPrincipal;

/**
 * Reads a keytab that is kept in an entry. The JDK reads only files, and Kerby knows neither the
 * keys of RFC 8009 nor the holes that removed keys leave.
 */
public final class ServiceKeytab {
  private static final short FORMAT = 0x0502;

  /** Those of RFC 3962 and RFC 8009. Older ones are weak, and let the server choose no key. */
  private static final Set<Integer> AES_TYPES = Set.of(17, 18, 19, 20);

  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  record Key(String name, String realm, int version, int type, byte[] bytes) {}

  private ServiceKeytab() {}

  /** The AES keys of the principals ldap/HOST. */
  public static List<KerberosKey> keysIn(byte[] file) {
    return entries(file).stream()
        .filter(key ->
            key.name.matches("ldap/[^@]+")
                && key.realm.matches("[^@/:]+")
                && AES_TYPES.contains(key.type))
        .map(key ->
            new KerberosKey(
                new KerberosPrincipal(key.name + "@" + key.realm),
                key.bytes,
                key.type,
                key.version))
        .toList();
  }

  /** Empty if the file is malformed or cut short. */
  static List<Key> entries(byte[] file) {
    List<Key> keys = new ArrayList<>();
    try {
      ByteBuffer in = ByteBuffer.wrap(file);
      if (in.getShort() != FORMAT) {
        return List.of();
      }
      // A negative length is that of a hole, and zero ends the file.
      for (int length; in.hasRemaining() && (length = in.getInt()) != 0; ) {
        ByteBuffer record = in.slice(in.position(), Math.abs(length));
        in.position(in.position() + record.limit());
        if (length > 0) {
          keys.add(key(record));
        }
      }
      return keys;
    } catch (BufferUnderflowException | IndexOutOfBoundsException malformed) {
      return List.of();
    }
  }

  private static Key key(ByteBuffer in) {
    int parts = in.getShort();
    String realm = new String(counted(in), UTF_8);
    StringJoiner name = new StringJoiner("/");
    for (int i = 0; i < parts; i++) {
      name.add(new String(counted(in), UTF_8));
    }
    var _ = in.getLong(); // The name's type, and the key's date.
    int shortVersion = Byte.toUnsignedInt(in.get());
    int type = in.getShort();
    byte[] bytes = counted(in);
    int version = in.remaining() >= Integer.BYTES ? in.getInt() : 0;
    return new Key(name.toString(), realm, version != 0 ? version : shortVersion, type, bytes);
  }

  private static byte[] counted(ByteBuffer in) {
    byte[] bytes = new byte[Short.toUnsignedInt(in.getShort())];
    in.get(bytes);
    return bytes;
  }
}
