package dev.ratchet.platform;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Numbers, times, lists and tables as operators read them. */
public final class Wording {
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\u202A-\\u202E\\u2066-\\u2069]");

  private static final DateTimeFormatter TO_THE_MILLISECOND =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private Wording() {}

  /** At most so many chars of the text. It never cuts a character in two. */
  public static String cut(String text, int most) {
    return text.length() <= most
        ? text
        : text.substring(0, Character.isHighSurrogate(text.charAt(most - 1)) ? most - 1 : most);
  }

  /** The same, with three dots behind it if it was cut. */
  public static String shortened(String text, int most) {
    return text.length() <= most ? text : cut(text, most) + "...";
  }

  /** Always with three digits of fraction, so that such times sort as text. */
  public static String exactTime(long millis) {
    return TO_THE_MILLISECOND.format(Instant.ofEpochMilli(millis));
  }

  /** Shows control characters as escapes, so that directory text cannot drive the terminal. */
  public static String safe(String text) {
    return CONTROL
        .matcher(text)
        .replaceAll(m -> Matcher.quoteReplacement("\\%02x".formatted((int) m.group().charAt(0))));
  }

  public static String number(long n) {
    return String.format(Locale.ROOT, "%,d", n);
  }

  public static String count(long n, String one, String many) {
    return number(n) + " " + (n == 1 ? one : many);
  }

  public static String time(Instant time) {
    return time.truncatedTo(ChronoUnit.SECONDS).toString();
  }

  public static String duration(long seconds) {
    if (seconds < 120) {
      return Math.max(0, seconds) + " s";
    }
    if (seconds < 120 * 60) {
      return seconds / 60 + " min";
    }
    return seconds < 48 * 3600 ? seconds / 3600 + " h" : seconds / 86_400 + " days";
  }

  /** The first few names, and how many more there are. */
  public static String some(List<String> names) {
    int shown = 6;
    return names.size() <= shown
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, shown)) + " and " + (names.size() - shown) + " more";
  }

  /** One line for each row, with the columns aligned. */
  public static List<String> table(List<List<String>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int i = 0; i < widths.length; i++) {
        widths[i] = Math.max(widths[i], safe(row.get(i)).length());
      }
    }
    return rows.stream()
        .map(row -> {
          StringBuilder line = new StringBuilder();
          for (int i = 0; i < widths.length; i++) {
            String cell = safe(row.get(i));
            line.append(cell).repeat(' ', widths[i] - cell.length() + 2);
          }
          return line.toString().stripTrailing();
        })
        .toList();
  }
}
