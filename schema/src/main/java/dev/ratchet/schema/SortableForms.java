package dev.ratchet.schema;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Normal forms of numbers and times whose byte order is their natural order. */
final class SortableForms {
  private static final int MAX_DIGITS = 126;
  private static final int PLAIN_TIME_LENGTH = "20270105120000Z".length();
  private static final long NANOS_PER_SECOND = 1_000_000_000L;

  private SortableForms() {}

  /** A byte for the sign and the length, then the digits, complemented in a negative number. */
  static byte @Nullable [] integer(byte[] buffer, int offset, int length) {
    boolean negative = length > 0 && buffer[offset] == '-';
    int start = negative ? offset + 1 : offset;
    int digits = offset + length - start;
    if (digits == 0 || digits > MAX_DIGITS || (buffer[start] == '0' && length > 1)) {
      return null;
    }
    byte[] out = new byte[digits + 1];
    out[0] = (byte) (negative ? 0x80 - digits : 0x80 + digits);
    for (int i = 0; i < digits; i++) {
      byte digit = buffer[start + i];
      if (!StringPrep.isDigit(digit)) {
        return null;
      }
      out[i + 1] = negative ? (byte) ('0' + '9' - digit) : digit;
    }
    return out;
  }

  /** Seconds since 1970 with the sign bit flipped, then nanoseconds. */
  static byte @Nullable [] time(byte[] buffer, int offset, int length) {
    String text = new String(buffer, offset, length, ISO_8859_1);
    try {
      if (length == PLAIN_TIME_LENGTH
          && text.endsWith("Z")
          && StringPrep.isDigit(text.charAt(12))
          && text.indexOf('.') < 0
          && text.indexOf(',') < 0) {
        return instant(seconds(text, length - 1), 0);
      }
      Matcher parts = General.TIME.matcher(text);
      if (!parts.matches()) {
        return null;
      }
      int digits = parts.end(1);
      long nanos = 0;
      if (parts.group(2) != null) {
        long unit = NANOS_PER_SECOND * (digits == 10 ? 3600 : digits == 12 ? 60 : 1);
        nanos =
            new BigDecimal("0.".concat(parts.group(2)))
                .multiply(BigDecimal.valueOf(unit))
                .longValue();
      }
      return instant(
          seconds(text, digits) - ZoneOffset.of(parts.group(3)).getTotalSeconds(), nanos);
    } catch (DateTimeException | NumberFormatException e) {
      return null;
    }
  }

  private static long seconds(String text, int digits) {
    int second = digits > 12 ? pair(text, 12) : 0;
    int leap = second == 60 ? 1 : 0;
    return LocalDateTime.of(
                pair(text, 0) * 100 + pair(text, 2),
                pair(text, 4),
                pair(text, 6),
                pair(text, 8),
                digits > 10 ? pair(text, 10) : 0,
                second - leap)
            .toEpochSecond(ZoneOffset.UTC)
        + leap;
  }

  private static int pair(String text, int at) {
    if (!StringPrep.isDigit(text.charAt(at)) || !StringPrep.isDigit(text.charAt(at + 1))) {
      throw new NumberFormatException(text);
    }
    return (text.charAt(at) - '0') * 10 + text.charAt(at + 1) - '0';
  }

  private static byte[] instant(long seconds, long nanos) {
    return ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
        .putLong((seconds + nanos / NANOS_PER_SECOND) ^ Long.MIN_VALUE)
        .putInt((int) (nanos % NANOS_PER_SECOND))
        .array();
  }

  /** Compiled only once a time needs it. */
  private static final class General {
    static final Pattern TIME =
        Pattern.compile("(\\d{10}(?:\\d\\d){0,2})(?:[.,](\\d{1,30}))?(Z|[+-]\\d\\d(?:\\d\\d)?)");
  }
}
