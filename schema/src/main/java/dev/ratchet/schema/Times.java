package dev.ratchet.schema;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Generalized times, and Active Directory's: ticks of 100 ns since 1601. */
public final class Times {
  public static final long NEVER = Long.MAX_VALUE;

  /** In milliseconds, the first time that cannot be written. */
  public static final long YEAR_10000 = 253_402_300_800_000L;

  private static final long TICKS_A_SECOND = 10_000_000;
  private static final int NANOS_A_TICK = 100;
  private static final long SECONDS_FROM_1601_TO_1970 = 11_644_473_600L;

  private Times() {}

  /** 2027-01-05T12:00:00Z becomes 20270105120000Z. */
  public static String text(Instant time) {
    return time.toString().replace("-", "").replace(":", "").replace("T", "");
  }

  /** In whole seconds. */
  public static String text(long millis) {
    return text(Instant.ofEpochSecond(millis / 1000));
  }

  /** Reads every time that the schema accepts. */
  public static @Nullable Instant parse(byte[] generalizedTime) {
    if (!(MatchingRule.TIME.normalize(generalizedTime) instanceof byte[] normal)) {
      return null;
    }
    // Seconds with the sign bit flipped, then nanoseconds.
    ByteBuffer time = ByteBuffer.wrap(normal);
    return Instant.ofEpochSecond(time.getLong() ^ Long.MIN_VALUE, time.getInt());
  }

  public static long millis(byte[] generalizedTime, long ifUnreadable) {
    return parse(generalizedTime) instanceof Instant time ? time.toEpochMilli() : ifUnreadable;
  }

  public static Instant ofTicks(long ticks) {
    return Instant.ofEpochSecond(
        ticks / TICKS_A_SECOND - SECONDS_FROM_1601_TO_1970, ticks % TICKS_A_SECOND * NANOS_A_TICK);
  }

  /** At least 1, since 0 is a signal. An unreadable time is the earliest. */
  public static long ticks(byte[] generalizedTime) {
    return parse(generalizedTime) instanceof Instant time
        ? Math.max(
            1,
            (time.getEpochSecond() + SECONDS_FROM_1601_TO_1970) * TICKS_A_SECOND
                + time.getNano() / NANOS_A_TICK)
        : 1;
  }

  /** Reads ISO 8601 with a Z or an offset, as a person or a script gives it to a command. */
  public static Instant ofIso(String text) {
    DateTimeFormatter either =
        new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("[uuuu-MM-dd'T'HH:mm[:ss]][uuuuMMdd'T'HHmm[ss]]")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .appendPattern("[XXX][XX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);
    try {
      return OffsetDateTime.parse(text.replace(',', '.'), either).toInstant();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(text + " is not a time such as 2027-01-06T08:30:00Z", e);
    }
  }
}
