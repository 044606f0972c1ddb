package dev.ratchet.store.layer;

import java.time.LocalDate;

/** Spells times in GeneralizedTime, to the second. For one thread. */
final class TimeText {
  static final int LENGTH = 15;

  private static final int SECONDS_A_DAY = 86_400;

  private final byte[] text = new byte[LENGTH];
  private long day = Long.MIN_VALUE;

  /** The array is valid until the next call. */
  byte[] of(long millis) {
    long seconds = Math.max(0, millis / 1000);
    if (seconds / SECONDS_A_DAY != day) {
      day = seconds / SECONDS_A_DAY;
      LocalDate date = LocalDate.ofEpochDay(day);
      twoDigits(0, date.getYear() / 100);
      twoDigits(2, date.getYear() % 100);
      twoDigits(4, date.getMonthValue());
      twoDigits(6, date.getDayOfMonth());
      text[LENGTH - 1] = 'Z';
    }
    int ofDay = (int) (seconds % SECONDS_A_DAY);
    twoDigits(8, ofDay / 3600);
    twoDigits(10, ofDay / 60 % 60);
    twoDigits(12, ofDay % 60);
    return text;
  }

  private void twoDigits(int at, int number) {
    text[at] = (byte) ('0' + number / 10);
    text[at + 1] = (byte) ('0' + number % 10);
  }
}
