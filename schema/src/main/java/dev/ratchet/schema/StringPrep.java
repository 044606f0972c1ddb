package dev.ratchet.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.Locale;

/** String preparation (RFC 4518) on UTF-8 bytes. ASCII, the usual case, is never decoded. */
public final class StringPrep {
  /** NFKC sorts a run of marks in quadratic time. Unicode's stream-safe text has at most 30. */
  private static final int MAX_MARKS_IN_A_ROW = 128;

  private static final int FEW_WORD_SIGNS = 16;

  private StringPrep() {}

  static boolean isDigit(int c) {
    return c >= '0' && c <= '9';
  }

  static boolean isLetter(int c) {
    return (c | 0x20) >= 'a' && (c | 0x20) <= 'z';
  }

  static byte lower(byte b) {
    return b >= 'A' && b <= 'Z' ? (byte) (b | 0x20) : b;
  }

  static boolean isAscii(byte[] buffer, int offset, int length) {
    int bits = 0;
    for (int i = offset; i < offset + length; i++) {
      bits |= buffer[i];
    }
    return bits >= 0;
  }

  static boolean isUtf8(byte[] value) {
    return isAscii(value, 0, value.length)
        || Arrays.equals(value, new String(value, UTF_8).getBytes(UTF_8));
  }

  /** Applies NFKC and, if asked, case folding; then makes each run of spaces a single one. */
  static byte[] prepare(
      byte[] buffer, int offset, int length, boolean fold, boolean trimStart, boolean trimEnd) {
    byte[] out = Arrays.copyOfRange(buffer, offset, offset + length);
    if (!isAscii(buffer, offset, length) && isUtf8(out)) {
      String text = new String(out, UTF_8);
      if (isCheapToNormalize(text)) {
        text = Normalizer.normalize(text, Normalizer.Form.NFKC);
      }
      out = (fold ? fold(text) : text).getBytes(UTF_8);
    }
    int size = 0;
    boolean afterSpace = trimStart;
    for (byte b : out) {
      if (b != ' ' || !afterSpace) {
        out[size++] = fold ? lower(b) : b;
      }
      afterSpace = b == ' ';
    }
    if (trimEnd && afterSpace && size > 0) {
      size--;
    }
    return size == out.length ? out : Arrays.copyOf(out, size);
  }

  /** Whether it is text that {@link #prepare} leaves without NFKC. */
  public static boolean skipsNfkc(byte[] value) {
    return !isAscii(value, 0, value.length)
        && !isCheapToNormalize(new String(value, UTF_8))
        && isUtf8(value);
  }

  /** True for text in any language. What is left is compared without NFKC. */
  private static boolean isCheapToNormalize(String text) {
    int marks = 0;
    int wordSigns = 0;
    for (int i = 0; i < text.length(); ) {
      int c = text.codePointAt(i);
      marks = isMark(c) ? marks + 1 : 0;
      if (marks > MAX_MARKS_IN_A_ROW) {
        return false;
      }
      wordSigns += isWordSign(c) ? 1 : 0;
      i += Character.charCount(c);
    }
    return wordSigns <= Math.max(FEW_WORD_SIGNS, text.length() / 8);
  }

  /** The two half-width voicing signs are letters that decompose into marks. */
  private static boolean isMark(int c) {
    int type = Character.getType(c);
    return type == Character.NON_SPACING_MARK
        || type == Character.COMBINING_SPACING_MARK
        || c == 0xFF9E
        || c == 0xFF9F;
  }

  /** Signs that NFKC spells out as whole words, in up to eleven times the bytes. */
  private static boolean isWordSign(int c) {
    return (c >= 0x3200 && c <= 0x33FF) || (c >= 0xFDF0 && c <= 0xFDFC);
  }

  /** Letter by letter, because a piece of a word must fold as it does within the whole word. */
  private static String fold(String text) {
    StringBuilder folded = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); ) {
      int c = text.codePointAt(i);
      folded.appendCodePoint(c == 'ς' ? 'σ' : Character.toLowerCase(c));
      i += Character.charCount(c);
    }
    return folded.toString();
  }

  /** Drops spaces and, if asked, hyphens. The argument is overwritten. */
  static byte[] squeeze(byte[] value, boolean hyphens) {
    int size = 0;
    for (byte b : value) {
      if (b != ' ' && !(hyphens && b == '-')) {
        value[size++] = b;
      }
    }
    return Arrays.copyOf(value, size);
  }

  static String key(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
