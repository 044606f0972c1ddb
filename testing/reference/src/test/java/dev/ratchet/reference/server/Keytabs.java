package dev.ratchet.reference.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;

/** Keytab files in MIT's format, from the words of a step. */
final class Keytabs {
  private static final short FORMAT = 0x0502;
  private static final int RECORD_BYTES = 80;
  private static final int AES = 17;
  private static final int RC4 = 23;

  private Keytabs() {}

  static byte[] of(List<String> parts) {
    ByteBuffer file = ByteBuffer.allocate(2 + parts.size() * (4 + RECORD_BYTES)).putShort(FORMAT);
    for (String part : parts) {
      switch (part) {
        case "aes" -> file.putInt(RECORD_BYTES).put(key("ldap", AES));
        case "weak" -> file.putInt(RECORD_BYTES).put(key("ldap", RC4));
        case "foreign" -> file.putInt(RECORD_BYTES).put(key("host", AES));
        case "removed" -> file.putInt(-RECORD_BYTES).put(new byte[RECORD_BYTES]);
        default -> throw new IllegalArgumentException("no keytab has a part " + part);
      }
    }
    return file.array();
  }

  private static byte[] key(String service, int type) {
    ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES).putShort((short) 2);
    for (String text : List.of("H", service, "ldap1.h")) {
      counted(record, text);
    }
    // The type of the name, the key's date, and its version.
    record.putInt(1).putInt(0).put((byte) 1).putShort((short) type);
    counted(record, "sixteen key byte");
    return record.array();
  }

  private static void counted(ByteBuffer record, String text) {
    record.putShort((short) text.length()).put(text.getBytes(UTF_8));
  }
}
