package dev.ratchet.ldap.feed;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The rising change numbers of one search. OpenLDAP ignores an entry whose entryCSN is older than
 * the one that it has, and deletes only entries whose entryCSN a cookie has passed. A pass that is
 * cut short leaves entries that no cookie tells of. So only cookies follow the clock, and entries
 * stay just behind the last one, where the next search can pass them on any server.
 */
final class ChangeNumbers {
  /** More than a pass takes, at a microsecond for each message of deletes. */
  private static final Duration PASS = Duration.ofMillis(500);

  private Instant last;
  private final Instant floor;
  private long entries;

  /** {@code given} is the time in the client's cookie. */
  ChangeNumbers(Instant given) {
    last = given;
    floor = given.plus(PASS);
  }

  byte[] forEntry() {
    return FeedCookie.entryCsn(last.plus(1, ChronoUnit.MICROS), entries++);
  }

  /** The time of a cookie that comes with deletes or an entry. OpenLDAP may not store it. */
  Instant withinPass() {
    last = last.plus(2, ChronoUnit.MICROS);
    return last;
  }

  Instant forCookie() {
    Instant least = latest(floor, withinPass());
    last = latest(least, Instant.now());
    return last;
  }

  private static Instant latest(Instant one, Instant other) {
    return one.isAfter(other) ? one : other;
  }
}
