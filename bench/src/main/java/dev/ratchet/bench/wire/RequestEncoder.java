package dev.ratchet.bench.wire;

import static dev.ratchet.bench.hospital.Utf8Buffer.utf8;

import dev.ratchet.bench.hospital.EntrySink;
import dev.ratchet.bench.hospital.Field;
import dev.ratchet.bench.hospital.Utf8Buffer;
import dev.ratchet.client.SessionClient;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes one LDAP message at a time (RFC 4511, section 4) into a reused buffer. */
public final class RequestEncoder {
  public static final int BASE = 0;
  public static final int ONE_LEVEL = 1;
  public static final int SUBTREE = 2;
  public static final int ADD_VALUE = 0;
  public static final int DELETE_VALUE = 1;
  public static final int REPLACE = 2;

  private static final int INTEGER = 0x02;
  private static final int STRING = 0x04;
  private static final int ENUMERATED = 0x0A;
  private static final int SEQUENCE = 0x30;
  private static final int SET = 0x31;
  private static final byte[] SESSION_OID = utf8(SessionClient.SESSION_OID);
  private static final byte[] START_TLS_OID = utf8("1.3.6.1.4.1.1466.20037");

  /** No alias following, no size or time limit, values wanted. */
  private static final byte[] SEARCH_SETTINGS = {ENUMERATED, 1, 0, 2, 1, 0, 2, 1, 0, 1, 1, 0};

  private final Utf8Buffer out = new Utf8Buffer();
  private final int[] opened = new int[8];
  private int depth;

  /** A search's attribute list, encoded once. */
  public static byte[] attributes(String... names) {
    RequestEncoder list = new RequestEncoder().open(SEQUENCE);
    for (String name : names) {
      list.string(STRING, utf8(name));
    }
    return list.close().out.toArray();
  }

  RequestEncoder begin(int messageId) {
    out.clear();
    depth = 0;
    return open(SEQUENCE).number(INTEGER, messageId);
  }

  /** Closes whatever is open. An empty token begins a session; null sends no control. */
  Utf8Buffer end(@Nullable Utf8Buffer token) {
    closeTo(1);
    if (token != null) {
      open(0xA0).open(SEQUENCE).string(STRING, SESSION_OID);
      if (token.length() > 0) {
        string(STRING, token);
      }
    }
    closeTo(0);
    return out;
  }

  /** To be followed by {@link #password}. */
  public RequestEncoder bind(Utf8Buffer dn) {
    return open(0x60).number(INTEGER, 3).string(STRING, dn);
  }

  public void password(Utf8Buffer password) {
    string(0x80, password);
  }

  void startTls() {
    open(0x77).string(0x80, START_TLS_OID);
  }

  void unbind() {
    open(0x42);
  }

  /** To be followed by a filter and {@link #returning}. */
  public RequestEncoder search(Utf8Buffer base, int scope) {
    open(0x63).string(STRING, base).number(ENUMERATED, scope);
    out.add(SEARCH_SETTINGS);
    return this;
  }

  /** Joins the filters that follow. */
  public RequestEncoder allOf() {
    return open(0xA0);
  }

  public RequestEncoder matching(Field field, Utf8Buffer value) {
    return open(0xA3).string(STRING, field.bytes()).string(STRING, value).close();
  }

  public RequestEncoder anyEntry() {
    return string(0x87, Field.OBJECT_CLASS.bytes());
  }

  public void returning(byte[] attributes) {
    closeTo(2);
    out.add(attributes);
  }

  /** To be followed by each {@link #change}. */
  public RequestEncoder modify(Utf8Buffer dn) {
    return open(0x66).string(STRING, dn).open(SEQUENCE);
  }

  public RequestEncoder change(int operation, Field field, Utf8Buffer value) {
    open(SEQUENCE).number(ENUMERATED, operation);
    open(SEQUENCE).string(STRING, field.bytes()).open(SET).string(STRING, value);
    return close().close().close();
  }

  public void add(Consumer<EntrySink> entry) {
    open(0x68);
    entry.accept(
        new EntrySink() {
          private Field current = Field.DN;

          @Override
          public void value(Field field, byte[] bytes, int length) {
            if (field != current) {
              closeTo(3);
              open(SEQUENCE).string(STRING, field.bytes()).open(SET);
              current = field;
            }
            string(STRING, bytes, length);
            if (field == Field.DN) {
              open(SEQUENCE);
            }
          }
        });
  }

  public void delete(Utf8Buffer dn) {
    string(0x4A, dn);
  }

  private RequestEncoder string(int tag, Utf8Buffer value) {
    return string(tag, value.array(), value.length());
  }

  private RequestEncoder string(int tag, byte[] value) {
    return string(tag, value, value.length);
  }

  private RequestEncoder string(int tag, byte[] value, int length) {
    open(tag).out.add(value, 0, length);
    return close();
  }

  private RequestEncoder number(int tag, int value) {
    int bytes = (Integer.SIZE - Integer.numberOfLeadingZeros(value)) / 8 + 1;
    out.add((char) tag).add((char) bytes);
    for (int i = bytes - 1; i >= 0; i--) {
      out.add((char) (value >> (8 * i)));
    }
    return this;
  }

  private RequestEncoder open(int tag) {
    opened[depth++] = out.add((char) tag).add('\0').length();
    return this;
  }

  private void closeTo(int remaining) {
    while (depth > remaining) {
      close();
    }
  }

  // One byte was left for the length. No request here reaches 64 KiB.
  private RequestEncoder close() {
    int start = opened[--depth];
    int length = out.length() - start;
    int extra = length < 0x80 ? 0 : length < 0x100 ? 1 : 2;
    for (int i = 0; i < extra; i++) {
      out.add('\0');
    }
    byte[] bytes = out.array();
    if (extra > 0) {
      System.arraycopy(bytes, start, bytes, start + extra, length);
      bytes[start - 1] = (byte) (0x80 | extra);
      bytes[start] = (byte) (length >> 8);
    }
    bytes[start - 1 + extra] = (byte) length;
    return this;
  }
}
