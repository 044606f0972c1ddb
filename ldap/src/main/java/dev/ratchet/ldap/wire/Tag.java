package dev.ratchet.ldap.wire;

/** BER tags: the universal ones, and the protocol operations of RFC 4511. */
public final class Tag {
  public static final int BOOLEAN = 0x01;
  public static final int INTEGER = 0x02;
  public static final int OCTETS = 0x04;
  public static final int ENUMERATED = 0x0A;
  public static final int SEQUENCE = 0x30;
  public static final int SET = 0x31;
  public static final int CONTROLS = 0xA0;
  public static final int SASL = 0xA3;

  public static final int BIND = 0x60;
  public static final int BIND_RESULT = 0x61;
  public static final int UNBIND = 0x42;
  public static final int SEARCH = 0x63;
  public static final int SEARCH_ENTRY = 0x64;
  public static final int SEARCH_RESULT = 0x65;
  public static final int MODIFY = 0x66;
  public static final int MODIFY_RESULT = 0x67;
  public static final int ADD = 0x68;
  public static final int ADD_RESULT = 0x69;
  public static final int DELETE = 0x4A;
  public static final int DELETE_RESULT = 0x6B;
  public static final int RENAME = 0x6C;
  public static final int RENAME_RESULT = 0x6D;
  public static final int COMPARE = 0x6E;
  public static final int COMPARE_RESULT = 0x6F;
  public static final int ABANDON = 0x50;
  public static final int EXTENDED = 0x77;
  public static final int EXTENDED_RESULT = 0x78;

  private Tag() {}

  /** The tag of a primitive, context-specific field. */
  public static int field(int number) {
    return 0x80 | number;
  }
}
