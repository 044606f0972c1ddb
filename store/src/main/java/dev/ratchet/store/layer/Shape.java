package dev.ratchet.store.layer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.model.ByteWriter;

/**
 * A shape is a program that spells out a row from its tokens, and is shared by all rows with the
 * same flags, attributes and numbers of values. Each step is a byte and a varint, its argument. The
 * steps that read stamps come first, since other fields may follow from a stamp.
 */
final class Shape {
  /** The row is a blob of that length. */
  static final int BLOB_ROW = 0;

  /** The row is one text of that column. */
  static final int TEXT_ROW = 1;

  /** Reads a stamp. The argument is 1 if its version differs from its time. */
  static final int READ_STAMP = 2;

  /** Writes so many bytes, which follow in the shape. */
  static final int LITERAL = 3;

  /** Writes that stamp. */
  static final int STAMP = 4;

  /** Writes that stamp's time in seconds. */
  static final int SECONDS_OF_STAMP = 5;

  /** Writes the entryUUID that a server makes for an add with that stamp. */
  static final int UUID_OF_STAMP = 6;

  /** Writes a number of that column. */
  static final int NUMBER = 7;

  /** Writes a text of that column. */
  static final int RAW = 8;

  /** The same, after its length. */
  static final int COUNTED = 9;

  /** Begins the attribute with that name. */
  static final int ATTRIBUTE = 10;

  /** Gives it a value from that column. */
  static final int VALUE = 11;

  /** Gives it the RDN, less so many bytes at the start. */
  static final int VALUE_OF_RDN = 12;

  /** Gives it that stamp's time as text. */
  static final int VALUE_OF_STAMP = 13;

  /** Writes the attributes, after their length. */
  static final int END_OF_ATTRIBUTES = 14;

  /**
   * From format 6: reads a stamp that differs from that earlier one only in its version. Every
   * password reset has one, for the lock that it restates.
   */
  static final int READ_VERSION = 15;

  /**
   * From format 6: as {@link #VALUE}, and the value goes on with the number in the entry's ID.
   * Every new entry's objectSid does.
   */
  static final int VALUE_WITH_ID = 16;

  // The columns of numbers. Each origin has one for its USNs, less their {@link UsnTrend}.
  static final int SHAPES = 0;
  static final int BLOBS = 1;
  static final int ORIGINS = 2;
  static final int TIMES = 3;
  static final int VERSION_LEADS = 4;
  static final int SECONDS = 5;
  static final int PARENTS = 6;
  static final int GROUPS = 7;
  static final int OTHER_NUMBERS = 8;
  static final int FIRST_USNS = 9;

  // The columns of texts. Each attribute has one for each of its first few values.
  static final int OTHER_TEXTS = 0;
  static final int UUIDS = 1;
  static final int RDNS = 2;
  static final int FIRST_VALUES = 3;
  static final int COLUMNS_AN_ATTRIBUTE = 6;

  private Shape() {}

  static void writeNumberOf(long id, ByteWriter out) {
    out.raw(Integer.toUnsignedString((int) id).getBytes(US_ASCII));
  }
}
